# restarted_worker_misses_rewind

**Fixed.** **Found by** a model, following the leads of a review.

**How it showed.** A worker had released step 1, and was down while the model rewound to it. Another worker confirmed the rewind. The first one came
back, and got a clean end, so it kept a result of a discarded step.

**Cause.** Workers had no names, and a group had one note of what it had been told.

**Fix.** [Workers have names](../names-of-workers.md), which the client derives, and each has its own note. That page says what is still missed.

**Test.** `test_restarted_worker_misses_rewind.py`: the first case, a new worker that takes the word first, a lone worker of many jobs, and `sluice work`.

**Cost.** About 100 bytes of ledger for each worker of a stream, and two descriptors in a worker's process. A new worker may be told of a rewind that does not concern it.
