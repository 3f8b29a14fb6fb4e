# nodes_that_move_together

**Found by** a model, testing the fix of [shared_folder_refuses_new_host](shared_folder_refuses_new_host.md), which caused it.

**How it showed.** Two founders moved at the same moment, and one went on giving its old address.

**Cause.** Each rewrote the whole list from what it had read before, and a founder took its own host from that list.

**Fix.** A node's record says that it has moved, so it finds its own address. It lists that at each start, under the folder's turn, so an update that is lost on a file system with no locks is made again.

**Test.** `test_nodes_that_move_together` in tests/bugs/deleting.

**Cost.** None.
