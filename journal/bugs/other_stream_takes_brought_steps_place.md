# other_stream_takes_brought_steps_place

**Found by** a model, testing the fix of [stale_survivor_destroys_steps](stale_survivor_destroys_steps.md).

**How it showed.** The stale node had missed a reboot. Each step that was put to another stream, while wrong folders stood in, cost one of the steps that came back.

**Cause.** Both salvages began at the same index, and so dealt the same generations.

**Fix.** A salvage that misses disks deals them from a random place in the upper half of its span. Keepers hold unknown files from the lower half too.

**Test.** `test_other_stream_takes_brought_steps_place`.

**Cost.** None.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
