# hung_cluster_file_blocks_calls

**Found by** a model, reproducing the known issues.

**How it showed.** With the folder of `cluster.json` hung while the nodes restarted, a put outlasted its timeout until the folder answered.

**Cause.** After three failures to reach a node, the client read the file again, on its loop.

**Fix.** A thread of its own reads it, one read at a time. The loop waits 100 ms for it, and then goes on with the addresses that it has. The first read gets 500 ms, and a connection then tries again until its timeout.

**Test.** `test_hung_cluster_file_blocks_calls`.

**Cost.** A short-lived thread for each read.
