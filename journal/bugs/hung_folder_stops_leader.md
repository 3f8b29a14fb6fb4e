# hung_folder_stops_leader

Also `hung_log_stops_cluster`.

**Found by** models, testing the ledger on folders that hang.

**How it showed.** The nodes' folders hung, and one follower was paused for a second. The leader blocked while it logged that, and so did
the next two leaders, each on a warning of its own. No call was served until the file system returned.

**Cause.** The control thread wrote and flushed its log lines itself.

**Fix.** While a node serves, its lines go through a bounded queue to another thread, which drops the oldest when it is full. That covers
standard error too. The thread starts after the stop signals are blocked, or it could take SIGTERM.

**Test.** `test_hung_folder_stops_leader`.

**Cost.** One more thread. A crash can lose lines that were still queued.
