# open_mpi_in_a_container_repeats_its_name

**Found by** a model, trying real launchers.

**How it showed.** A reader got a step that was half of each of two launches of Open MPI in a container.

**Cause.** `$PMIX_NAMESPACE` is made of the host's name and a process id, which a container repeats at every start.

**Fix.** No name comes from a launcher any more: [a run is named, and not guessed](../named-writers.md).

**Test.** `test_open_mpi_in_a_container_repeats_its_name`.
