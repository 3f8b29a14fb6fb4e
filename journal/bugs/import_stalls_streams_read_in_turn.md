# import_stalls_streams_read_in_turn

**Found by** a model, testing the changes to export and import.

**How it showed.** Four streams of large steps never came through to a consumer that read one after another.
The fix of [import_lockstep_stalls](import_lockstep_stalls.md) brought this in.

**Cause.** Up to 64 streams began at once, whatever the memory. The first steps of the later ones filled it, and the first stream could not go on.

**Fix.** A stream begins only if the cluster holds its largest step, together with one of each unfinished stream and the unread steps of the finished ones
among those. To begin it when a reader waits for it would serve every order, but an importer cannot see waiting readers. Nor can a timer
tell them from a slow one.

**Test.** `test_import_stalls_streams_read_in_turn` in tests/bugs/export.

**Cost.** A consumer that reads in step more streams than the cluster holds a step of stalls the import, as it did in 0.2.0. The importer's sum is
an estimate, which errs towards fewer streams. Each step's manifest is read twice.
