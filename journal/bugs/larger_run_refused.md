# larger_run_refused

**Found by** a model, testing the operator's tools.

**How it showed.** A new run in a shared folder was refused if it had more nodes than the last, although that one had ended with no step. The other founders then waited for five minutes.

**Cause.** A node with a new id has a folder but no record. That was read as the record of node 0, so its folder seemed to stand alone, and nothing was left to speak for the old cluster.

**Fix.** A folder with no record has its peers looked for in the cluster's folder.

**Test.** `test_larger_run_refused` in tests/bugs/deleting.

**Cost.** None.
