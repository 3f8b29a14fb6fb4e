# freed_catalog_locks_reader_out

**Found by** a model, testing admission under pressure.

**How it showed.** After a lagging reader had released a step of 400,000 boxes, each of its opens got "the ledger is
full of readers' open steps", though it had none open.

**Cause.** The catalog had [come back with no loan](returning_catalog_passes_node_memory.md), and was remembered once
the step was freed. A pin tried only to borrow, and memory was full.

**Fix.** The catalog now has its loan. A pin also forgets freed steps, as other calls do. A cluster that was upgraded
while full may still have a catalog with no loan, so what such a catalog overdraws does not count against pins.

**Test.** `test_freed_catalog_locks_reader_out`.

**Cost.** None.
