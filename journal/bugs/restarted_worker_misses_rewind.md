# restarted_worker_misses_rewind

**Found by** a model, following the leads of a review.

**How it showed.** A worker had released step 1, and was down while the model rewound to it. Another worker confirmed the rewind. The first one came
back, and got a clean end, so it kept a result of a discarded step.

**Cause.** Workers have no names, so the ledger cannot tell one that has restarted from a new one, and a group has one note of what it has been told.

**Fix.** **Open.** Telling every new worker of every past rewind would stop `sluice work` with exit code 5 for ever, and break each loop over a worker
that begins after a rewind. Counting the workers that had released a discarded step, and telling that many newcomers, is a guess: a new one would use
up the restarted one's notice. Only the worker can say which attempt it last knew, and that needs a new argument in every language. Results that are
named by `step.attempt`, as the manual advises, are safe.

**Test.** `test_restarted_worker_misses_rewind`, which is expected to fail.

**Cost.** None.

**A second reader** found a way to pass this test: note which handles had released discarded steps, and tell one new worker for each that has not heard. It agreed that a new worker
could then take the notice, and that the whole kind needs a worker's identity or its last attempt.
