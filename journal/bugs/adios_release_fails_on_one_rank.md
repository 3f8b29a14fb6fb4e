# adios_release_fails_on_one_rank

**Found by** a model, reading the ADIOS2 plugin.

**How it showed.** When a reader's `EndStep` could not release its step, only rank 0 threw. The others went on to the next collective call.

**Cause.** Only rank 0 releases, and it told nobody.

**Fix.** All ranks hear of the release, and throw together.

**Test.** `test_adios_release_fails_on_one_rank`.

**Cost.** Every rank's `EndStep` waits for the release.
