# import_backlog_fills_ledger

**Found by** a model, testing the operator's tools.

**How it showed.** Of 200 steps with one large declaration, an identical cluster took 27.

**Cause.** The fingerprint was hidden in the fill timeout, so no two steps shared a declaration.

**Fix.** The fingerprint has a field of its own. Steps share the importer's declaration if they have as many bytes.

**Test.** `test_import_backlog_fills_ledger` in tests/bugs/export.

**Cost.** None.
