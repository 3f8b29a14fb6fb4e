# Leads on the archive

Models that tested `sluice archive`, or read its code, left these suspicions. A name is that of a test in `tests/bugs`.

| Lead | Outcome | Evidence |
|---|---|---|
| `--group` takes over another program's subscription | Fixed | `archive_takes_over_other_subscription` |
| A stray `release`, `retire` or `unsubscribe` leaves a silent gap | Fixed | `archive_names_steps_that_others_have_released`, `retired_archive_hides_its_gap` |
| `unsubscribe` drops a rewind that the archive was owed | Fixed | `unsubscribe_erases_news_of_rewind`, `returning_archive_ignores_exported_rewind` |
| State folders that are put back repeat a rewind | Fixed | `old_state_folders_mislead_archive` |
| An aborted step stays in the store, unmarked | Fixed | `aborted_step_stays_in_archived_mean` |
| One mistyped name in `--arrays` frees every step | Fixed | `one_mistyped_array_is_freed_unsaved` |
| Deleted chunks, and new folders above `--to`, are not synced | Fixed | Traced with `strace`: each new folder's parent is synced, and so is a variable's folder after a rewind has taken its chunk |
| A late step makes a second row for a period whose sums are gone | A limit | No value is wrong, and `step_count` shows it: `late_steps_complete_their_period_or_make_a_row` |
| A late `int64` array is rounded | Fixed | `late_int64_array_is_rounded_in_archive` |
| Marks of complex arrays are ignored | Fixed | `complex_marks_enter_the_mean` |
| The mean of 1.7e308 and 1.7e308 is infinite | A limit | So is NumPy's: `unmarked_extremes_are_averaged_as_numpy_does` |
| With three statistics, a thread takes more than the manual's 100 MiB | True, and now in the manual | Steps of 192 MiB peaked at 289 MiB with one thread and 537 with four. With `--mean` alone, 145 and 313 |
| With its cluster gone, the archive outlasts `--wait` | True, and harmless | With `--wait 5` it exited with 75 after 18 s. Each call waits by itself |
| Outdated imported steps are released unsaved | Fixed | `left_out_steps_are_freed_unsaved` |
| A stalled archive deletes its successor's chunk | Fixed | `paused_archive_deletes_successors_chunk` |
| An export lacks `written_from` | No loss, but a refusal whose advice works. Open | [replace_refuses_newer_export](bugs/replace_refuses_newer_export.md) |
| The drawn life of an archive once gave wrong values, at seed 16 | Not reproduced | Of four runs, one passed and three ended with exit code 1. The one log that was kept shows the refusal above. Of seeds 12 to 17, five then passed, and one met that refusal. None gave a wrong value |
| `prune STREAM` ignores the name for an archive | Fixed | `prune_ignores_archives_stream` |
| Against nodes of 0.4.0, the archive says only "the peer closed the connection" | Open, with no loss | [archive_hides_that_nodes_are_older](bugs/archive_hides_that_nodes_are_older.md) |
| After a return, a rewind to before the move leaves rows | Fixed | [returned_archive_keeps_rewound_rows](bugs/returned_archive_keeps_rewound_rows.md) |
