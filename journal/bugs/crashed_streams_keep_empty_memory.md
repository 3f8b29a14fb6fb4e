# crashed_streams_keep_empty_memory

**Found by** a model, trying to break [the new rules for room](../needed-steps.md). No release had it.

**How it showed.** Ten members each put a step and crashed. Their steps went to flash, and a new model that keeps two steps open then waited in an empty memory.

**Cause.** A crashed stream kept its floor, and one with steps never lapses.

**Fix.** Once all its steps are on flash, an estimated window yields to other streams' windows. Backlogs still leave it. Since [crashed_stream_loses_its_room](crashed_stream_loses_its_room.md), it yields only after 30 s.

**Test.** tests/bugs/room/test_crashed_streams_keep_empty_memory.py.

**Cost.** Such a model may have to wait for a spill when it returns.
