# import_lockstep_stalls

**Found by** a model, testing backup and upgrade.

**How it showed.** Two streams that did not fit at once never came through to a consumer that read them in step.

**Cause.** Streams were imported one after the other.

**Fix.** Up to 64 take turns, and one that must wait for room passes its turn on. See [the design](../stream-records.md).

**Test.** `test_import_lockstep_stalls` in tests/bugs/export.

**Cost.** None.
