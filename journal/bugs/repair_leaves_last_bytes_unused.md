# repair_leaves_last_bytes_unused

**Found by** the simulator, in seed 42062111. **It is open**.

**How it showed.** A node was lost for good while readers held their steps. One step stayed unprotected, though a node with full flash had just the
5,632 bytes of memory that a fragment needed. Nothing was lost.

**Cause.** Not traced. The fit was exact, so repair and the check may only count the last bytes differently.

**Fix.** None.

**Test.** `simulator.repair_leaves_last_bytes_unused`, which is skipped while its seed fails so. The seed showed it at aabbf3b2. Later changes have shifted
its history, even with the same workload (`--whole-puts`), so it now passes. That is no sign of a fix.

**Cost.** None.
