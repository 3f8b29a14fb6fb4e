# adios_repeated_end_step_drops_gets

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** A reader's `EndStep` threw in an outage. Its repeat succeeded and freed the step, with the deferred gets never done.

**Cause.** `PerformGets` forgot its gets before they succeeded. A `BeginStep` that threw while reading the header likewise left the step open, for `EndStep` to release.

**Fix.** The ranks agree on whether both calls could read. If not, all throw and put the step back. The gets are not kept for another try, since the exception may have freed their memory. A get whose step lacks too many nodes now throws too, where it waited for as long as there was a quorum.

**Test.** `test_adios_repeated_end_step_drops_gets` and `test_adios_get_waits_for_absent_nodes`.

**Cost.** One more collective in a reader's `BeginStep`.
