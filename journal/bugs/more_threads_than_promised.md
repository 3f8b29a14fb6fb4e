# more_threads_than_promised

**Found by** a model, testing the client libraries.

**How it showed.** A client that made both blocking and non-blocking calls of 32 MiB or more had 8 threads, not 5.

**Cause.** It kept three lanes for each priority.

**Fix.** The three are for all priorities together. A transfer that wants another ends an idle one of another priority, or does without.

**Test.** `test_more_threads_than_promised`.

**Cost.** A program that alternates the two kinds starts its lanes, and their connections, anew each time.

**Threads that last only for one job** remain beyond the five. A read of the cluster file or a lookup of a name can hang, and cannot be interrupted, so on any thread that the client needs or must join it
would [break the timeouts](hung_cluster_file_blocks_calls.md). Long work on lists has one for [the lease's sake](list_check_loses_live_rank.md). That one could go if the work were cut into slices, which was not tried.
