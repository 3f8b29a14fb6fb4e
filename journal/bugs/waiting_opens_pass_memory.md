# Opens that waited took a small node past its memory

**Found by:** the test `Memory.TheSmallestNodesStayInBudgetWhileTensOfThousandsOfCallsWait`. The fix of [outage_fills_memory](outage_fills_memory.md)
had caused it.

**How it showed:** A node of 64 MiB peaked at 64.2 MiB.

**Cause:** A waiting open's coroutine frame had grown to 5 KiB. The compiler gives every temporary its own place there, and each command that the open
might send had become a coroutine of its own.

**Fix:** A command that waits out an outage is kept beside the call, which holds only a pointer. Answering an open has its own frame, which exists
only once the wait is over. A waiting open takes 2.6 KiB.

**Test:** That test. Its nodes peaked at up to 56.1 MiB in three runs.

**Cost:** None.
