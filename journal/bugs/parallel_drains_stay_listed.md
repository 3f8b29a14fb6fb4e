# parallel_drains_stay_listed

**Found by** a model, testing the client libraries.

**How it showed.** Four programs each drained a node at once. Two or three of those stayed in `cluster.json`, and after a wipe the others waited for them for ever.

**Cause.** Each wrote the list that it had seen before its request, less its own node.

**Fix.** After writing, a caller looks at the cluster again, and writes again if that differs. So the last to write has seen every removal that ended before. A lock on the folder would also do, but the command may hold that already.

**Test.** `test_parallel_drains_stay_listed` in tests/bugs/clients.

**Cost.** One more survey in each `drain` and `remove`.
