# each_dated_file_keeps_an_archive_running

**Fixed.**

**Found by** a model, measuring a long launch.

**How it showed.** 100 closed files kept 100 archives running, with 1,000 threads and 1.1 GiB.

**Cause.** Each stream had its process until the launch ended.

**Fix.** At most twelve run, and idle ones make way. See [What a launch must prove](../netcdf-launch.md).

**The price.** Each stream beyond those costs a second start of its archive, at the end.

**Test.** `test_each_dated_file_keeps_an_archive_running` and `test_more_open_files_than_archives_take_turns`.
