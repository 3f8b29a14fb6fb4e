# gets_wait_for_whole_flash_scan

**Found by** a model, testing the store.

**How it showed.** All three nodes restarted with 150 steps on flash of 10 MiB/s. A get of the next step, which is 0.2 s of
reading, succeeded only after 29 s.

**Cause.** A fragment is unknown until its file has been read. The scan went from the newest file down, readers want the oldest,
and a miss could not change the order.

**Fix.** A read that misses while files are unread names its generation. The scan goes on with the files whose names could hold
it, the nearest first, which is also the order in which a reader goes on.

**Tests.** `LastingFlash.AfterARestartTheStepThatIsAskedForIsFoundFirst`.

**Cost.** The unread files are sorted again whenever another step is missed. The first read of a step still fails, and the client
repeats it.
