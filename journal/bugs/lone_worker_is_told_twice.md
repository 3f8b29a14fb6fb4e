# lone_worker_is_told_twice

**Found by** a model, testing the fixes of workers and readers.

**How it showed.** A loop that says `worker = client.worker(...)` for each step was told of one rewind twice. If it then discards all results from the
error's step on, it loses one that it has redone.

**Cause.** Python makes the new handle before it frees the old, so the loop has two [names](../names-of-workers.md) in turn.

**Fix.** **Open.** The rule that its finder proposes: a process that has confirmed a rewind is not told of it through a later handle. It was found too
late to try.

**Test.** `test_lone_worker_is_told_twice`, which is expected to fail.

**Cost.** None.
