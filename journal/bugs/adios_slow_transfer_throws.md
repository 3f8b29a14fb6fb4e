# adios_slow_transfer_throws

**Found by** a model, testing the fix of [k36_adios2_hangs_on_dead_cluster](k36_adios2_hangs_on_dead_cluster.md), which caused it.

**How it showed.** On a healthy cluster behind a link of 40 Mbit/s, with `OpenTimeoutSecs=1`, `BeginStep` threw "the call did not finish in time".

**Cause.** Each try had `OpenTimeoutSecs` as its whole deadline, and two that ran out were taken for a cluster that is away.

**Fix.** After such a try the plugin asks the cluster. If that has a quorum, the next try gets twice as long.

**Test.** `test_adios_slow_transfer_throws`.

**Cost.** A transfer that needs longer is begun several times.
