# partial_down_voids_salvage

**Found by** a model, testing the operator's commands.

**How it showed.** After a power cut, `down` or a requeue ran on five hosts. Three refused. The two with no spill file deleted their copies
of the ledger, so the salvage kept nothing, and all spill files were deleted.

**Cause.** A node's copy of the ledger was read only if its own fragments looked unreleased. But a salvage needs every node's disk, with
fragments or without.

**Fix.** The [one check](../one-check-before-deleting.md) always reads the copy, and those of the nodes beside it, since a non-voter's dates
from its joining. A `--state-dir` with neither a log nor a clean stop is a doubt. A new run writes `arrival.json`, and deletes nothing until
every founder has passed the check.

**Tests.** `test_partial_down_voids_salvage`, `test_down_on_a_lone_folder_after_a_power_cut`,
`test_a_run_that_is_never_founded_deletes_nothing`.

**Cost.** After a reboot `down` refuses for steps that were only in memory, and are gone anyway. A killed non-voter's `--state-dir` needs
`--discard` unless its cluster answers.
