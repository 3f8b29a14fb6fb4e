# k10_old_writer_after_forget

Also `observer_reads_next_run` and `forget_strands_reader`.

**Found by** models, testing the stated limits, the clients, and earlier testers' leads.

**How it showed.** After `sluice forget`, an old writer's repeat was delivered again, and an observer's open step gave the next run's bytes. A reader of a
stream that had been rewound got `unavailable` for ever. An old reader's repeated release would have freed the next run's step.

**Cause.** A handle named its stream by name and attempt, and `forget` lets both be used again.

**Fix.** A stream has a life, and a handle names the one that it has used. See [what a stream keeps](../what-a-stream-keeps.md).

**Test.** `Dormancy.AndForgetting*`, and `test_observer_reads_next_run` on real processes.

**Cost.** A few bytes in each request. A reader that had a step of a forgotten stream must be opened anew to read the name's next one. A repeat from a new process still cannot be
told from a new use of the name.
