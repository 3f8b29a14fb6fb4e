# good_stop_leaves_copy_behind

**Found by** a model that read the code of recovery, and shown by another.

**How it showed.** A stream was closed and its last step released. All nodes were stopped with SIGTERM at once, and their hosts rebooted. `sluice
next` then gave `data_lost` in place of the end, in 13 runs of 13. Nothing was lost.

**Cause.** A voter writes its copy of the ledger once a second, and the release of a step in memory waits for no disk. A stop writes nothing, so the
salvage finds the step unreleased.

**Fix.** A stopping voter writes the entries that it has.

**Test.** `test_good_stop_leaves_copy_behind`. Its control waits 5 s before the stop.

**Cost.** A stop takes one more synced write, for which it waits up to 5 s.
