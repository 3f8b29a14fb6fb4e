# later_close_erases_a_failure

**Fixed.**

**Found by** a model, testing restarts.

**How it showed.** Two records were refused, and the launch exited with 0.

**Cause.** A failure was a remark, which the file's next close replaced.

**Fix.** A failure deletes the launch's file `sound`, and each opening has a mark of its own. See [What a launch must prove](../netcdf-launch.md).

**The price.** A file for each opening.

**Test.** `test_later_close_erases_a_failure`.
