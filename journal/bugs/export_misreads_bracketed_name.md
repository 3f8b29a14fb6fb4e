# export_misreads_bracketed_name

**Found by** a model, testing the operator's tools.

**How it showed.** `export '[3]'` saved the stream `3`, and exited with 0.

**Cause.** CLI11 takes a word in square brackets for a list, if it is read into a container.

**Fix.** The guard that `sluice work` had is now one function.

**Elsewhere.** `import`, `prune` and the files of `put` had the same mistake.

**Test.** `test_export_misreads_bracketed_name`.

**Cost.** None.
