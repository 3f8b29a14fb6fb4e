# cut_spill_file_is_checked_for_ever

**Found by** a model, testing the store.

**How it showed.** After one spill file was cut short, its node read all of its flash again and again, and the cluster stayed unprotected.

**Cause.** Each try to compact the file counted as a new sign of loss.

**Fix.** A file that is short or gone counts once. Each fragment that is found bad still counts.

**Test.** `test_cut_spill_file_is_checked_for_ever`.

**Cost.** The file keeps its room until its last fragment is freed.
