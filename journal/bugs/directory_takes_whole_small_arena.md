# directory_takes_whole_small_arena

**Found by** a model, running the simulator.

**How it showed.** In three seeds of about 12,000, an admitted step found no room on any node, for good.

**Cause.** A mesh's directory borrows in lumps of 256 KiB, and the rounding was outside its limit. That was all of a
simulated arena. A real one is a hundred times as large.

**Fix.** A lump is at most a 128th of the arena, or one page.

**Test.** With only this change, seeds 30004590, 30006977 and 30010951 passed. Seeds play otherwise after any change to
admission, so none is kept as a test.

**Cost.** None.
