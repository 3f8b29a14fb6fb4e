# shedding_node_never_gives_up_lost_step

**Found by** a model, testing the store.

**How it showed.** Gets of a lost step said `unavailable` for ever, and a node stayed recovering.

**Cause.** The step was not written off until the node had searched its flash for old copies. It did not report that while it shed, and it shed until
the step was written off.

**Fix.** A node whose flash works stops shedding a step that waits for its old copies. It then takes back what it has, and reports.

**Test.** `test_shedding_node_never_gives_up_lost_step`.

**Cost.** None.
