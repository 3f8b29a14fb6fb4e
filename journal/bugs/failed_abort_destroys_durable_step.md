# failed_abort_destroys_durable_step

**Found by** a model, testing recovery.

**How it showed.** An abort failed with `unavailable`, since the state folders were full. After a reboot its durable step was neither aborted nor
readable.

**Cause.** Nodes deleted a step's spill files as soon as the ledger ended it, before that entry was on disk. They made exceptions only for skipped
steps and `keep_newest`.

**Fix.** A node keeps whatever it has on flash of any ended step until all that was then due is on disk. It needs no list of the ways in which a step
can end. The files still go after 2 s if flash is full and puts wait for it, or if the ledger's copy finds no room on the same file system, since
nothing else makes room there.

**Test.** `test_failed_abort_destroys_durable_step`.

**Cost.** Flash is freed one sync of the ledger later.
