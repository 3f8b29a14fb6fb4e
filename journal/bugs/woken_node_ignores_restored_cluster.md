# woken_node_ignores_restored_cluster

**Found by** a model, checking its record of calls against the promises.

**How it showed.** A node that woke beside a restored cluster never joined. So the cluster never learned that it had gone back, and a consumer passed
the lost steps with no error.

**Cause.** The node dropped every pulse of a lower term than its last.

**Fix.** A node without a leader listens to a lower term of another salvage, once that has lasted for 3 s. A restarted node always did.

**Test.** `test_woken_node_ignores_restored_cluster`.

**Cost.** None.
