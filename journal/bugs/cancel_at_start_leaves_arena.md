# cancel_at_start_leaves_arena

**Found by** a model, testing a fix of the job's end.

**How it showed.** Nodes with `--discard-on-exit` that got SIGTERM while they allocated their arenas left them in `/dev/shm`.

**Cause.** The signal had its default action until the daemon ran.

**Fix.** Such a node blocks its stop signals before it opens its memory, so it stops as soon as it runs, and discards as usual. Not before: it must still be possible to stop a node that waits for the other founders.

**Test.** `test_cancel_at_start_leaves_arena` in tests/bugs/deleting.

**Cost.** The stop waits for the allocation.
