# next_job_awaits_arena_that_ended_with_its_holder

**Found by** ending a job in six ways, and starting its run again with a new `/dev/shm`. It came from [waiting for unseen memory](../proof-of-a-reboot.md).

**How it showed.** A job with `sluice discard-on-exit` ended by SIGKILL, so the kernel freed its arenas. The next job waited for them until an operator came.

**Cause.** A node recorded only its own `--discard-on-exit`.

**Fix.** It also records the descriptor that holds its arena. If that no longer does, the arena has ended. Forgetting every held arena would have been simpler,
but loses steps while the holder lives.

**Test.** `test_next_job_awaits_arena_that_ended_with_its_holder`.

**Left.** A holder in another PID namespace counts as ended. The manual demands one namespace for both.
