# k24_dead_importer_hangs_readers

**Found by** a model, reproducing suspected hangs.

**How it showed.** Readers of a step whose importer was killed waited for a year.

**Cause.** The step's fill timeout was a year.

**Fix.** It is 20 s, and the importer restarts it every 2 s. It declares the next step before it seals one, so its death always leaves a step that
turns incomplete.

**Test.** `test_k24_dead_importer_hangs_readers` in tests/bugs/export.

**Cost.** Its test takes those 20 s.
