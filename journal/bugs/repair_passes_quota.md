# repair_passes_quota

**Found by** a model, checking the promises of 0.4.0.

**How it showed.** A stream was 28% past its cap on memory during a repair.

**Cause.** Once the living nodes have evicted a step, a dead node's part no longer counts, since no spill could free it. Its room went to later steps. Repair then rebuilt that part in memory, and left it there.

**Fix.** Under a cap, the new holder passes such a fragment on to flash, as it does one that was evicted. See [the design](../needed-steps.md).

**Test.** `RepairRoom.DoesNotTakeAStreamPastItsCap`.

**Cost.** If the new holder has no flash for it, repair still goes before the cap.
