# restart_of_nodes_resets_fill_clock

**Found by** a model, testing writers.

**How it showed.** Restarting the nodes started a dead rank's fill timeout again.

**Cause.** The voters kept the leader's clocks only in their processes' memory.

**Fix.** They also write them to a file beside the log, for as long as any clock is worth telling. Putting them in the log would make an idle cluster write to its disks.

**Cost.** Up to four small writes a second in each voter's data folder. A reboot of all voters still restarts the clocks, but then ends the unfinished steps too.

**Tests.** `test_restart_of_nodes_resets_fill_clock`.
