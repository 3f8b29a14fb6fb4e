# failed_abort_destroys_durable_step

**Found by** a model, testing recovery.

**How it showed.** An abort failed with `unavailable`, since the state folders were full. After a reboot its durable step was neither aborted nor
readable.

**Cause.** Nodes deleted a step's spill files as soon as the ledger ended it, before that entry was on disk. They made exceptions only for skipped
steps and `keep_newest`.

**Fix.** A node keeps whatever it has on flash of any ended step until all that was then due is on disk. It needs no list of the ways in which a step
can end.

Release 0.5.0 still gave the files up after 2 s, if flash was full and puts waited for it, or if the ledger's copy found no room on the same file
system. Now puts wait. On a shared disk that others have filled, the files and the copy would then wait for each other. So a node holds room there for
one copy, in a file with no name, and [gives some up](refilled_disk_stops_aborts.md) when a write of the copy finds none.

**Tests.** `test_failed_abort_destroys_durable_step`, the same `_on_full_flash`, and `test_abort_makes_room_on_a_disk_that_others_have_filled`.

**Cost.** Flash is freed one sync of the ledger later. A shared disk has 2 MiB and three copies of the ledger less for each node. A node that starts on a disk that is
already full holds no room, so its calls wait until somebody makes some.
