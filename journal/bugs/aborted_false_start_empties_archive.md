# aborted_false_start_empties_archive

**Found by** a model, testing the operator's tools.

**How it showed.** An unfinished, aborted step 0 made `--replace` set every row aside.

**Cause.** A mere declaration counted as the place where the model began.

**Fix.** The archive passes over first steps that were aborted, given up, or left unfinished by a rewind.

**Test.** `test_aborted_false_start_empties_archive`.

**Cost.** None.
