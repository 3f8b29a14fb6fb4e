# moved_founder_cannot_rejoin

**Found by** a model, testing the fix of [shared_folder_refuses_new_host](shared_folder_refuses_new_host.md), which caused it.

**How it showed.** A founder that had moved was drained and started again. It joined under its first address, and stayed dead.

**Cause.** The drain took it off the list from which it read its own host.

**Fix.** That of [nodes_that_move_together](nodes_that_move_together.md).

**Test.** The end of `test_nodes_that_move_together`.

**Cost.** None.
