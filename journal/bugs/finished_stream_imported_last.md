# finished_stream_imported_last

**Found by** a model, testing the fix of [dormant_streams_crowd_out_import](dormant_streams_crowd_out_import.md), which caused it.

**How it showed.** A consumer read three streams in turn, and had finished the first before the move. It waited for that stream's end, whose record waited behind steps that had no room. The import exited with 75 every time.

**Cause.** Streams with no steps began only after all the others.

**Fix.** They also begin as soon as no other can go on for lack of room. At first any wait let them begin, also one for a lost part. A tester showed that they then used up the names of an export that fitted, and ran `stepless_streams_crowd_out_import_again`, with 4,570 streams, by hand.

**Test.** `test_finished_stream_imported_last` in tests/bugs/export.

**Cost.** An export that neither fits at once nor has room for all its names may again use those up before its last stream with steps. The import then exits with 1, and names it.
