# intel_mpi_on_17_hosts_stalls_itself

**Found by** a model, trying real launchers.

**How it showed.** Under Slurm, one launch of Intel MPI on 17 or more hosts waited for itself, and no step opened.

**Cause.** It starts its proxies as a tree that is 16 wide, so one launch is several Slurm steps, and each was taken for a run.

**Fix.** No name comes from a launcher any more: [a run is named, and not guessed](../named-writers.md).

**Test.** A case of `test_launchers_name_no_run`, with the variables that it set.
