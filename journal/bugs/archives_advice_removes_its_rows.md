# archives_advice_removes_its_rows

**Fixed. It advised a loss.** No release had it.

**Found by** a model, testing the [archive's new rules](../archive-rows-that-stand.md).

**How it shows.** After a restore, a model was started at the wrong step. The refusal advised a rewind to that step, which then set the protected rows aside.

**Cause.** A rewind spares only an earlier run's rows, but the advice was given for all.

**Fix.** It is given only there. After a restore or an import, such a rewind looks just like one to a checkpoint, so the run goes on in another folder.

**The price.** None.

**Tests.** `tests/bugs/archive/test_archives_advice_removes_its_rows.py`.
