# A slow put began again because one of its connections starved

**Found by:** the simulator, in 1 of 40 seeds of `PoorLinksTest.ASlowPutIsNotFencedByANodeThatFillsUpDuringIt`, once another change had shifted its timing.

**How it showed:** A put of 20 s, on a link of 32 KiB/s, threw its fragments away after 14 s and missed its timeout of 25 s.

**Cause:** The client took a node for silent whose connection got no share of the link for a while. No other node could take its fragments, so the whole
put began again.

**Fix:** In a try that has lasted over 4 s, a fragment with nowhere else to go is sent to the same node once more.

**Test:** Seed 1 of that test.

**Cost:** If that node has really gone silent, such a put begins again up to 4 s later.
