# loss_prices_short_names_as_the_longest

**Found by** the simulator.

**How it showed.** Simulated seed 661, with a ledger of 64 KiB, refused a stream's fourth writer with `too_large` after a reboot. The stream's record
counted 24,626 bytes, and may have 24,576.

**Cause.** Each group that a loss [spares](archive_told_of_released_step.md) was counted as if its name had 255 bytes. My first guess was that the
limit on writers was wrong. Lifting it only moved the refusal to the put.

**Fix.** Those notes are counted by their names' lengths.

**Test.** The simulator's seed 661, which `simulator` runs.

**Cost.** None. A stream with four groups still takes nearly half of so small a ledger, so the next field may meet that limit again.
