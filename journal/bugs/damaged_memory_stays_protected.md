# damaged_memory_stays_protected

**Found by** a model, testing the store.

**How it showed.** Readers met flipped bits in one node's memory, and those fragments were rebuilt. `status` said protected, but one more loss cost
steps.

**Cause.** Nobody reads parity, and the arena was checked only at a start.

**Fix.** A damaged record starts a check of the whole arena, and the node protects nothing until that has ended.

**Test.** `test_damaged_memory_stays_protected`.

**Cost.** One pass over its memory. Damage that no read meets is still found only at a restart.
