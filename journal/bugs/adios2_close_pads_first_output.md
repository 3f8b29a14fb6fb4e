# adios2_close_pads_first_output

**Found by** a model, reviewing an earlier fix.

**How it showed.** A writer without `BeginStep` failed in its first output, and its `Close` published zeros for the
rest.

**Cause.** The check for new holes spared such a first output, since its holes may be land.

**Fix.** The two look alike, so `Close` refuses both, and says how to confirm the holes.

**Test.** `test_adios2_close_pads_first_output`.

**Cost.** A program that leaves holes and never calls `EndStep` must now call it. It learns that at its first output.
