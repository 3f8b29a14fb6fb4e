# any_of_ends_before_reopened_stream

**Found by** a model, testing groups.

**How it showed.** A reader waited for either of two streams, of which one had ended. That one was run again, and the other closed. The loop ended cleanly without the new step.

**Cause.** A stream that had once answered with its end was not asked again, so the call added up answers of different times.

**Fix.** While some have ended, all are asked again every second, plus 5 ms for each reader. The call ends only when a round that waits for nothing finds all ended.

**Cost.** One more round trip at the end, and those repeated messages. Programs must be linked again to gain the fix.

**Tests.** `test_any_of_ends_before_reopened_stream`.
