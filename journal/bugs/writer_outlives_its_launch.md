# writer_outlives_its_launch

**Fixed.**

**Found by** a model, testing scripts with programs in the background.

**How it showed.** The launch exited with 0. A later record reopened the stream, and no archive got it.

**Cause.** A process kept the launch's settings after that had ended.

**Fix.** The launch deletes its file `running` before it reads the marks, and an opening looks for that after it has left its mark. So one of them always fails. See [What a launch must prove](../netcdf-launch.md).

**The price.** None.

**Test.** `test_writer_outlives_its_launch`.
