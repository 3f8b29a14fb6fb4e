# scrub_holds_up_slow_flash

**Found by** a model, tracing why the allowance for evictions had needed tuning.

**How it showed.** In the simulator, on flash of 8 to 64 KiB/s, a reader's break made a run up to 19% longer than without flash. Its first step from
flash took 5 s, where 0.6 were foreseen.

**Cause.** The scrubber checked 256 KiB at a time, whatever the device's speed, and a reader that returned meanwhile waited for all of it. The
allowance was not at fault.

**Fix.** A gentle pass reads what the device gives in 100 ms, and at least one fragment. The allowance is a sixteenth again. [The design
page](../eviction-debt.md#a-twentieth-and-back) has the figures.

**Test.** `ABreak.CostsUnderATenthMoreWithAnyFlashAndLessWithQuickFlash`, which now has a break of 35 s too.

**Cost.** None on flash of over 2.5 MiB/s. On slower flash, a pass over less than 256 KiB now rests as longer ones do.
