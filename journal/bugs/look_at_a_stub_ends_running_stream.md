# look_at_a_stub_ends_running_stream

**Fixed.**

**Found by** a model, testing the fix of `restart_without_a_record_leaves_stream_open`, which had caused it.

**How it showed.** A script that only opened a running model's file for writing ended that model's stream.

**Cause.** Any announced stream was ended.

**Fix.** A launch that has put nothing leaves alone a stream that a running launch writes. See [What a launch must prove](../netcdf-launch.md).

**The price.** On a file system without locks, or between accounts, a launch cannot see that another runs.

**Test.** `test_look_at_a_stub_ends_running_stream`.
