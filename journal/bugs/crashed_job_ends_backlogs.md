# A crashed job's claim kept other streams from flash

**Found by:** a model, testing the fix of [paused_producer_loses_room](paused_producer_loses_room.md), which had caused it.

**How it showed:** A job put one step and was killed. The step was evicted, and the next job's second step waited for good, with memory empty and
flash free.

**Cause:** Lost producers now kept their claim, and only a stream with no step can have its claim lapse.

**Fix:** A stream that has steps and only lost writers claims nothing, unless readers have all those steps open. If its producers return, its steps
pass their room on when they are released.

**Test:** The scenario `a_lost_producer_keeps_its_streams_room.txt`.

**Cost:** While such a producer is paused, other backlogs may take the room of its second step.
