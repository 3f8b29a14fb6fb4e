# export_empties_backup

**Found by** a model, testing backup and upgrade.

**How it showed.** Every node came back with nothing. The periodic export then exited with 0 and emptied the index of the only copy.

**Cause.** A saved step was dropped on any answer but `data_lost`, also on `not_yet`, and a cluster was known only by the id in its file.

**Fix.** The index names the founding, and another founding leaves its streams alone. Within one founding a step is dropped only on proof that it
ended. See [the design](../stream-records.md).

**Test.** `test_export_empties_backup` in tests/bugs/export.

**Cost.** None.
