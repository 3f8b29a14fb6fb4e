# old_rank_takes_news_of_rewind

**Fixed.** **Found by** a model, testing [readers' sizes](../readers-sizes.md).

**How it showed.** A job of one rank had taken over from a job of two. After a rewind, the old rank 0 was told, and confirmed. The successor was restarted, was not told, and kept its results of discarded steps.

**Cause.** An old job may work off a declared group's backlog, so only a subscription's size was checked before news was given.

**Fix.** The group's record has the size of the job that last read. A reader that has neither that size nor the latest declared one gets `conflict` in place of the news.

**Rejected.** To tell the old rank and ignore its confirmation. If the model then went back to that size, the job would be told again after it had read on, and discard results that never come back.

**Test.** `test_old_rank_takes_news_of_rewind`.
