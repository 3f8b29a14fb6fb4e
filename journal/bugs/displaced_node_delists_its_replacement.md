# displaced_node_delists_its_replacement

**Found by** a model, testing the last fixes.

**How it showed.** A hung node was replaced, woke and exited. When the founders later came back empty, their advice to accept the loss no longer named
the new node.

**Cause.** A node that leaves marks its note beside the cluster file, even if it was refused and the note is its replacement's.

**Fix.** **Open.** The rule that its finder proposes: a node changes that note only if it is still its own. It was found too late to try.

**Test.** `test_displaced_node_delists_its_replacement`, which is expected to fail.

**Cost.** None.
