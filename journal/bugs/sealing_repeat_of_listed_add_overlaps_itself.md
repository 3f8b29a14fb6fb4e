# sealing_repeat_of_listed_add_overlaps_itself

**Found by** a model, testing 0.6.0.

**How it showed.** It got `overlap` with itself.

**Cause.** The check of lists added the put's table unless the step had one of that layout, and a series has another.

**Fix.** The ledger says whether the commit is a repeat.

**Test.** `test_sealing_repeat_of_listed_add_overlaps_itself`.

**Cost.** None.
