# crashed_stream_loses_its_room

**Found by** a model, following leads from a review. 0.5.0 has it too.

**How it showed.** A model crashed, its unread step went to flash, and another stream took its room within 20 s. The
restart got `backpressure`.

**Cause.** The fix of [crashed_streams_keep_empty_memory](crashed_streams_keep_empty_memory.md) ended the floor as soon as all steps
were on flash, since only a stream with no steps had a clock. The manual promises 30 s.

**Fix.** The ledger notes when a stream with steps has lost all its producers, and the leader lets that floor lapse by the
same clock as an idle stream's.

**Test.** tests/bugs/limits/test_crashed_stream_loses_its_room.py.

**Cost.** If crashed streams' floors add up to all of memory, another stream's second step waits for those 30 s.
