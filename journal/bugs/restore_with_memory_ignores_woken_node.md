# restore_with_memory_ignores_woken_node

**Found by** a model, testing the operator's tools.

**How it showed.** A cluster was restored with its memory folders. A node that had seen the later state woke, never attested it, and in the end
exited.

**Cause.** It listened to a leader of a lower term only if that was of another salvage, and with the logs restored there was none.

**Fix.** It listens to any such leader that it has heard for 3 s without a break, while it has no other. A deposed leader steps down sooner, and could
commit nothing.

**Test.** `test_restore_with_memory_ignores_woken_node`.

**Cost.** None.
