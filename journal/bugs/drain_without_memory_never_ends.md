# drain_without_memory_never_ends

**Found by** a model, testing the operator's tools.

**How it showed.** A cluster of five with a backlog and no flash was drained to three. The second drain filled the others, never ended, and left the cluster unprotected.

**Cause.** The check before a drain looked at failure domains and flash, and never at memory.

**Fix.** It refuses if the nodes that stay lack the memory and flash for what leaving nodes have in memory. See [the design](../needed-steps.md).

**Test.** `test_drain_without_memory_never_ends` in tests/bugs/room.

**Cost.** The check adds up bytes, so it can still pass a drain whose fragments may go only to the fullest hosts.
