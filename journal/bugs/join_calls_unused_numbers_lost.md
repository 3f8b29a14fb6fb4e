# join_calls_unused_numbers_lost

**Found by** a model, testing the fixes of archives.

**How it showed.** A model numbered its steps 0, 10 and 20, and restarted at 20 after a reboot. Its archive lacked nothing, but the joined dataset
gave `data_lost` for step 11. Release 0.6.0 told of no loss at all.

**Cause.** `CheckNoneLost` takes the numbers between the last row in a doubtful range and that range's end for lost.

**Fix.** **Open.** Nothing was tried. A join should doubt only what `sluice archive` would.

**Test.** `test_join_calls_unused_numbers_lost`, which is expected to fail.

**Cost.** None.
