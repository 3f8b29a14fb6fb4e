# refusing_contacts_hide_slow_one

**Found by** a model, running the tests on slow disks.

**How it showed.** `test_dead_hosts_void_salvage` failed once. Two of the three nodes in the cluster file were gone, and the third took over a second to start.
A new client then called only the two, until its timeout, though the cluster was serving.

**Cause.** Each contact is to have its turn before any repeat, but only silent ones counted as tried. Those that refuse never did, so the round never ended.

**Fix.** A refusal counts as a turn too.

**Test.** `test_refusing_contacts_hide_slow_one`.

**Cost.** None.
