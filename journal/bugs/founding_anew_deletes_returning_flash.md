# founding_anew_deletes_returning_flash

**Found by** a model, testing folders and mounts.

**How it showed.** After a cluster was founded anew without its devices, the nodes took the returning flash for their own and deleted its files. If
the state folders returned, every node exited (`returning_devices_end_the_new_cluster`).

**Cause.** A node listed every founding that it had left as succeeded, whether or not its present ledger descended from it. A ledger that was founded
anew knows nothing of the old generations, and deals the same numbers again.

**Fix.** The node's record also lists the foundings that its ledger does not descend from. Their flash is left alone, and their state folder is a
rival unless its ledger holds nothing.

**Test.** `test_founding_anew_deletes_returning_flash`, and `test_returning_devices_end_the_new_cluster`.

**Cost.** The old flash takes room until `sluice clean`, and a node beside a rival protects nothing until an operator chooses.
