# lone_part_leaves_stale_index

**Found by** a model, testing the changes to export and import.

**How it showed.** After a rewind, a repeated export lost its part 0. The other part exited with 0, and an import brought the rewound step back.

**Cause.** Only part 0 writes the index, and the others needed nothing from it when every live step had its files.

**Fix.** Before it ends, another part waits for an index that is no older than its own first look at the cluster, or says the same. Otherwise it exits with 75.

**Test.** `test_lone_part_leaves_stale_index` in tests/bugs/export.

**Cost.** A part that starts only after part 0 has ended exits with 75 if a step was released in between.
