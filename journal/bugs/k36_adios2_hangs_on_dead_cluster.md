# k36_adios2_hangs_on_dead_cluster

**Found by** a model, reproducing the known issues.

**How it showed.** Every node was killed under a writer with `OpenTimeoutSecs=3`. `EndStep` still hung after 80 s.

**Cause.** Calls that must wait without end for room, or for a writer, waited without end for the cluster too.

**Fix.** They call in slices of `OpenTimeoutSecs`, and throw when one ends with `unavailable` and the cluster then has no quorum. The slice alone would
not do, since a long wait for room may run out during an election, and [a transfer may just be slow](adios_slow_transfer_throws.md). A `BeginStep` with a timeout of its own still answers `NotReady`.

**Test.** `test_k36_adios2_hangs_on_dead_cluster`, in tests/bugs/adios.

**Cost.** A program no longer outwaits an outage of more than one to two times `OpenTimeoutSecs`.
