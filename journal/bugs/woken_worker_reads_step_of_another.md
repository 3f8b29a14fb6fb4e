# woken_worker_reads_step_of_another

**Fixed.** **Found by** a model, testing release 0.6.0.

**How it showed.** A worker that was suspended inside `next` still read a step that another had taken and freed.

**Cause.** The answer to `next` brings a plan, and perhaps the bytes, which the client trusts for 20 ms. It counted those from when it read the answer.

**Fix.** The gateway says how long it had held the request. The answer cannot be older than the request plus that time, whatever the two clocks show, and the
20 ms count from there. Counting from the request alone would have cost a round trip to every reader that waits for its step. A rank is allowed 400 ms more,
since the ranks of a crowded host often read an answer late, its lease lasts far longer, and no other reader takes its step.

**Test.** `test_woken_worker_reads_step_of_another`.

**Cost.** A worker whose open took over 20 ms on the way asks the gateway once more.
