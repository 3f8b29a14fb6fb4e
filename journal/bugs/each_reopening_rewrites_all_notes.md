# each_reopening_rewrites_all_notes

**Found by** a model that tested 0.6.0.

**How it showed.** Ranks that closed their file after each of 1,500 records wrote and read 231 MiB of notes each.

**Cause.** Each open wrote all notes anew, with the current cluster and epoch.

**Fix.** The notes are only appended to. One entry for each leg has the cluster and the epoch. See [the design](../netcdf-notes.md#the-notes).

**Test.** [test_each_reopening_rewrites_all_notes.py](../../tests/bugs/netcdf/test_each_reopening_rewrites_all_notes.py).

**Cost.** None.
