# Leads on backups

Models that tested release 0.4.0, or read its code, left these suspicions about export, import, restore and the operator's
other tools. A name is that of a test in `tests/bugs`.

| Lead | Outcome | Evidence |
|---|---|---|
| `prune` deletes rewound steps that were restored in another cluster | Fixed | `prune_deletes_steps_restored_elsewhere` |
| `prune` deletes the only copy of a released step in `.rewound` | Fixed | `prune_deletes_released_step_that_stands` |
| A rebuilt index forgets `.rewound`, which `prune` then empties | Fixed | `HasOnlyStepsOf` refuses such a folder. Tried: the export exits with 1, and the step stays |
| A receipt is written before the seal, so it may vouch for a step that never completed | No loss | Tried with one part of two. A repeat finishes the step. If it was rewound, replaced and freed, a repeat skips it, as it would a whole one, though "imported before" is then too strong |
| After `forget`, a repeated import delivers released steps again | Fixed | `import_after_forget_repeats_released_steps` |
| A writer that opens before the import hides a forgotten rewind | Fixed | `early_writer_hides_forgotten_rewind` |
| A worker that starts before the import replaces the exported terms | Fixed | `early_worker_drops_exported_terms` |
| `forget` drops the news of a rewind | Fixed | `forget_erases_news_of_rewind` |
| A helping part skips its check of the index if a step was freed meanwhile | Fixed | Tried with a lone part 1, whose step was released while it waited: it exits with 75, and names the stream |
| A stream whose only subscriber has `every=2` cannot be restored | Fixed | `thin_subscription_cannot_be_restored` |
| After an abort in the new cluster, every repeated import fails | Fixed | Tried: it skips the step, and exits with 0 |
| Old releases' `down` and `node` delete a newer cluster | Fixed | `earlier_releases_delete_nothing`, `release_0_1_takes_down_new_cluster` |
| An old release's `init --force` replaces the key | A limit | Tried: 0.3.0 and 0.4.0 refuse, and so does 0.2.0 without `--force`. With it, 0.2.0 replaces the files |
| A repeated import prints "Imported" for a freed step that is still remembered | True, and harmless | Tried: it does, for the very step that it had imported. The step stays freed, and the consumer gets the next |
| `down --discard` that is killed leaves part of a cluster | No loss | Tried at one point: a second `down` finishes, and `up` then works. The steps were to go anyway |
| `down` on a parent folder exits with 0 | Fixed | Tried: it exits with 1, and names a cluster's folder |
| A second `down` by 0.2.0 names the machine '' | Ruled out | Tried twice on a running cluster of today's: both refuse in the same words, which name no machine, and the step stays |
| With one of three nodes dead, an upgrade in place has no leader | No fault of the upgrade, and no loss | Tried: 0.4.0 waits just so if it is restarted itself, since [restarted voters of three need the third](../docs/recovery.md). `status` says to start that, with or without data. Either way every step came back |
| `remove` down to three nodes leaves wide stripes unprotected, with no reason | Since fixed | [wide_stripes_are_unprotected_without_reason](bugs/wide_stripes_are_unprotected_without_reason.md). With a stripe of 4+1 on six nodes, `remove` refused a third node that the step needed |
| A backup folder never loses its freed steps | A limit | A restore needs them: see [restores with gaps](restores-with-gaps.md). A new folder starts empty |
| Release 0.4.0's `import --restore` rewinds today's nodes, and then fails | Fixed | `earlier_import_rewinds_and_fails` |
| `Loss::dropped` and `was_closed` have no rule of migration | No silent loss, but a wrong exit code. Open | [restore_of_earlier_salvage_claims_success](bugs/restore_of_earlier_salvage_claims_success.md) |
| `Beginning::written_from` has none either | Fixed | `upgrade_mixes_two_jobs_in_one_mean` |
| Nor has `GroupProgress::retired` | No loss | Tried with a rank that was retired under 0.4.0, an upgrade and a move. The other rank gets the step, and its release frees it |
| With `--part` and a damaged chunk, a part exits with 1, and a repeat with 0 | Fixed | `repeated_import_hides_damaged_step` |
| Repeated restores of steps that are numbered in tens call step 11 lost | Open | [second_restore_calls_skipped_number_lost](bugs/second_restore_calls_skipped_number_lost.md) |
| Imported fields pack worse | Open | [import_packs_less](bugs/import_packs_less.md) |
| Two exports of one attempt share a source, so a second import drops the news of a give-up | Fixed | `second_import_drops_give_up` |
| `--of-attempt` applies to every stream | A limit | Tried with two rewound streams and none named. A new cluster got both streams' old steps, with exit code 0. In their own cluster the second stream kept its newer step, with exit code 1. The default is all streams, so the manual and the messages now say to name one |
| A replaced export writes over its successor's step | Fixed for part 0 | `replaced_export_spoils_later_step` |
| That news is still dropped if the new cluster has freed a step of that number | True, and no rank lacks a step | Tried: every rank had read the new cluster's own step of that number, whole, before it was freed. The import exits with 0, and they go on with the next |
| A paused part of an export writes into a later step | Fixed | `paused_part_spoils_later_step` |
| A gap is untold after a close and a reopen | Open, if the consumer had heard of an earlier gap that was then filled | [refilled_gap_hides_the_next](bugs/refilled_gap_hides_the_next.md) |
