# launch_ignores_signals_without_cluster

**Fixed.**

**Found by** a model, stopping the cluster under a launch.

**How it showed.** SIGTERM did nothing for up to 30 minutes.

**Cause.** The launch held its signals during calls that waited for the cluster.

**Fix.** A held signal cancels any call. An archive that does not stop within 5 s is killed. See [What a launch must prove](../netcdf-launch.md).

**The price.** None.

**Test.** `test_launch_ignores_signals_without_cluster`.
