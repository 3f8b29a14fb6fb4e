# adios_polls_dead_cluster

**Found by** a model, reading the ADIOS2 plugin.

**How it showed.** A reader that gave `BeginStep` a timeout got `NotReady` for ever from a dead cluster.

**Cause.** Only a call with no timeout counted how long the cluster had been away.

**Fix.** Calls in a row that find no cluster add up, and throw past `OpenTimeoutSecs`. A long gap between two counts for at most a quarter of that, so two short outages do not pass for one long one.

**Test.** `test_adios_polls_dead_cluster`.

**Cost.** The call that finds the time used up takes 1 s more, to ask for the cluster's status.
