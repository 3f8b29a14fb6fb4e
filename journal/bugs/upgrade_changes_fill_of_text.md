# upgrade_changes_fill_of_text

**Found by** a model, testing the fix of [text_of_c_has_no_fill](text_of_c_has_no_fill.md). No release had this.

**How it showed.** An unchanged program in C could not finish or repeat a step of 0.6.0 that had text. If that was fixed, every later step got `conflict`.

**Cause.** The client added a fill value to its declaration, which changed the digests that 0.6.0 had stored.

**Fix.** Declarations stay as they are given, and NUL is implied where holes are read.

**Test.** `test_upgrade_changes_fill_of_text`.

**Cost.** None.
