# told_worker_is_told_for_others

**Found by** a model, testing what workers hear of rewinds. **It is open.**

**How it showed.** Four workers had each had a step that a rewind discarded. One returned as it was, was told, and redid a step. Each of its next three starts was told again.
The three others then returned with other arguments, and were not told.

**Cause.** `NoteWorkerArrived` in `src/core/streams/worker_news.cpp` takes any name that is owed nothing for a new worker, also one that has confirmed this very rewind. This comes from reading the code.

**Fix.** None was tried, for lack of time. Only a name that the group has not told of a rewind should take over another's word of it.

**Test.** [test_told_worker_is_told_for_others.py](../../tests/bugs/readers/test_told_worker_is_told_for_others.py). It checks only the repeated word, which showed on every run. It is marked `by_chance` because that code was being changed, so a fix will not fail CI.
