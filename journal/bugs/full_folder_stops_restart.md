# full_folder_stops_restart

**Found by** a model, trying faults that other systems have reported.

**How it showed.** With the nodes' disk full, none could restart, and `up` blamed a lack of memory.

**Cause.** Each start rewrote `node.json`, and the error went to a file on the same disk.

**Fix.** A record that has not changed is not written, so killed nodes restart. One that was stopped in good order must still write that it
runs, and `up` then says that the file system is full.

**Tests.** `test_full_folder_stops_restart`.

**Cost.** None.
