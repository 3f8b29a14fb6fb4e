# dated_files_are_never_let_go

**Fixed.**

**Found by** a model, measuring a long launch.

**How it showed.** A rank grew by each closed file's grid, and an archive kept running for each.

**Cause.** Writers and archives lasted until the end.

**Fix.** A closed file's writer is detached when another stream begins, and at most twelve archives run. See [What a launch must prove](../netcdf-launch.md).

**The price.** A file that is opened again needs a new writer.

**Test.** `test_dated_files_are_never_let_go`.
