# resized_reader_conflicts_at_backlog

**Found by** a model, testing release 0.6.0.

**How it showed.** A job of readers with a new size starts beside its model, and gets `conflict` at the backlog. The last job left a step for two
ranks. The next has three, and its readers call before its model has declared a step. A moment later the same call succeeds.

**Cause.** `CheckDealtTo` in src/core/steps/group_ranks.cpp knows only the sizes declared so far.

**Fix.** **Open.** The rule that its finder proposes: an error that the model's next declaration would end is a wait, and so `not_yet`. Nothing was
tried.

**Test.** `test_resized_reader_conflicts_at_backlog`, which is expected to fail.

**Cost.** None.
