# adios_forgets_failed_release

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** A reader's release threw in an outage. The reader went on to the end of the stream, and that step was never freed.

**Cause.** The step was forgotten before its release had succeeded.

**Fix.** It stays owed, and the next `BeginStep` or `Close` repeats the release.

**Test.** `test_adios_forgets_failed_release`.

**Cost.** None.
