# mistyped_every_frees_first_steps

**Fixed. It lost data.** **Found by** a model, weighing the cost of [an earlier fix](thin_archive_stalls_other_stream.md).

**How it showed.** With `--every 30` for 3, the archive freed steps 1 to 5 unsaved as soon as anything waited for room. The stream ended at step 6.

**Cause.** Until the first multiple comes, a right value and a wrong one look alike. Holding the steps stalls a right model, and releasing them loses a wrong one's data.

**Fix.** Until `--every` has matched, the archive releases only what it has saved. It saves the oldest held steps as an export would, for as long as the cluster is short of room, and deletes them at the match.

Saving every step as it comes would need no look at the cluster. But each `--every 24` would then write 23 needless steps, of any size.

**Cost.** A right model that fills the cluster before its first multiple runs at the speed of the archive's disk until then, and needs room there, unless `--trust-filters` is given. A wrong value that does match still frees the steps in between, as it was told to.

**Test.** `test_mistyped_every_frees_first_steps`.
