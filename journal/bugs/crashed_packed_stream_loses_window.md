# crashed_packed_stream_loses_window

**Found by** a model, testing room.

**How it showed.** A model crashed and left one well packed step. Another backlog grew, and the restarted model found no room.

**Cause.** A crash ended the window, on the theory that the steps left behind pass their room on. A packed step passes on only what it stores.

**Fix.** A crashed stream keeps its floor of one raw step. See [the design](../needed-steps.md).

**Test.** `test_crashed_packed_stream_loses_window` in tests/bugs/room.

**Cost.** A crashed job that never returns keeps that floor until its stream is closed, or its steps are released.
