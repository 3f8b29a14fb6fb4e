# step_of_vanished_rank_is_never_skipped

**Found by** a model, testing groups of readers.

**How it showed.** A model went on with fewer ranks. Its old, unfinished step, which only a monitor held, filled the queue limit for good.

**Cause.** Such a step was dropped only once its missing rank had put a later one.

**Fix.** An overdue step that no firm group holds does not count towards a queue limit. It is not deleted, since its rank may return.

**Cost.** If that rank does return, the stream has one step more than its limit.

**Tests.** `test_step_of_vanished_rank_is_never_skipped`.
