# idle_stream_starves_open_steps

**Found by** a model, testing room.

**How it showed.** A reader kept six steps open, beside an idle stream that had once had a large step. The model waited for ever with three quarters of memory empty, and got no advice.

**Cause.** The idle stream was granted two empty steps, and nothing could take a grant. The advice was withheld whenever flash had room, even if no step could go there.

**Fix.** A needed step takes grants above other streams' floors. The advice is withheld only if some step could be spilled. See [the design](../needed-steps.md).

**Test.** `test_idle_stream_starves_open_steps` in tests/bugs/room, which no longer accepts advice in place of success, and `Window.AlsoIfFlashHasRoomButNoStepCouldGoThere`.

**Cost.** A stream that declares nothing can lose its second step to another's needed one. A reader that keeps every step open can fill the reserve.
