# queue_limit_hides_dead_rank

**Found by** a model, following up a suspicion from reading the code.

**How it showed.** A step waited behind a queue limit, and its only rank closed. Readers got `not_yet` for as long as the queue stayed full.

**Cause.** A step without room had no clock.

**Fix.** A closed rank's [own clock](other_ranks_puts_hide_dead_rank.md) runs without room too, once the stream has no live writer and nobody is trying to put the step.

**Cost.** None.

**Tests.** `test_queue_limit_hides_dead_rank`.
