# restart_without_a_record_leaves_stream_open

**Fixed.**

**Found by** a model, testing restarts.

**How it showed.** A restart that added no record exited with 0, but its stream stayed open and its last mean was missing.

**Cause.** A stream was announced only by its first put.

**Fix.** Each opening for writing announces it. See [What a launch must prove](../netcdf-launch.md).

**The price.** None.

**Test.** `test_restart_without_a_record_leaves_stream_open`.
