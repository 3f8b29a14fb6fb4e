# first_put_precedes_the_disks

**Found by** `test_k02_sigterm_restart_silent`, which failed once on a machine whose disk was busy.

**How it showed.** A script declared and put a new stream's first step, and all nodes lost their memory at once. Its reader was then told that the step was not declared yet, and never that it was lost.

**Cause.** Opening a writer waits until the disks know of its stream. `sluice put` opens none, and waited only if it reopened a closed stream. The write had usually finished anyway.

**Fix.** A stream records when it came into use, and every put waits for that entry.

**Test.** `FirstUse.OfAStreamWithNoWriterIsAwaitedByItsPuts`.
