# No wrong row stands

Release 0.5.0 left four kinds of wrong result in an archive, each with a line of output and exit code 0.

## A mean with an aborted step, or without its first steps

Neither can be mended: one step cannot be taken out of a minimum, and the lost sums are of steps that were freed.

| Option | Trouble |
|---|---|
| An attribute, and `step_count` | That was 0.5.0. No tool looks at either |
| Set aside all rows from there on, as a rewind does | The later rows are right, and no model will put them again |
| Remove the one row | Every later chunk must be written again, and readers would see rows shift meanwhile |
| Leave the rest of the period unsaved | It frees steps that nothing has kept |
| **Write the row as usual, copy it aside, and mask it** | Chosen. One path serves open and closed periods, and the copy is there if the abort was only meant to free room |

Which rows must be masked follows from the log, and the log notes each that has been. So a kill at any point is made good by the next start, and a row of 0.5.0 with a listed abort is masked too.
The time stays, since a missing time breaks most tools. An integer minimum gets a mark first, as for a hole. In a store of single steps, an aborted step's row holds just what was put, and stays.

`test_drawn_aborts_and_rewinds_leave_only_right_rows` found at once that a restarted archive took steps without sums for steps that it had missed.

## Rows of a stream that the archive has left

The log knew one earlier stream, and not where its rows were. It now has a **stay** for each stream that it has left: the founding, life and attempt, and the places of its rows.
A rewind reaches the rows of its own stream's stays. It needs `--replace` only if other rows would have to go with them, and leaves those alone if it reaches none of its own.
Noting the stream in each line of the log was considered. It would say nothing of the attempt up to which rewinds have been followed, which changes after the line is written.

## Missed steps

The archive now keeps them in its log, since a requeued job would otherwise succeed, and fails at the stream's end, so that it saves all it can first.
A plain switch for accepting them would stay in a job script and hide the next gap, so `--accept-missed-before` takes a step.

A model may name the archive's group in only some steps, and the ledger does not remember whom a freed step named. There, a gap counts only if the group's own progress ends in it, or [the history of steps shows it](bugs/restarted_archive_calls_steps_missed.md).
