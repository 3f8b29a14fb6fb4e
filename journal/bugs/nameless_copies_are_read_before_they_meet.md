# nameless_copies_are_read_before_they_meet

**Open.** **Found by** a model, going through the known issues.

**How it showed.** Rank 0 of one copy and rank 1 of another complete a step, and a reader gets it before either copy touches the other's rank.

**Cause.** Nothing names the copies: they were started by hand, as tasks of an array, or by a launcher that shows nothing of itself.

**Why it stays.** Up to the read, every call is that of one model whose ranks were started in the same way. Only refusing all such models would prevent it.

**What to do.** Give each copy its own `$SLUICE_RUN`.

**Test.** `test_nameless_copies_are_read_before_they_meet`, which is expected to fail.

**Review.** Another model agrees. The calls are those of one right model, so any refusal would hit that too.
