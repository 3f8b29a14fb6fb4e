# wait_counts_suspension

**Found by** a model, testing the operator's commands.

**How it showed.** A job was suspended for longer than `--wait` while its nodes met. They and `wait` gave up as soon as it was resumed.

**Cause.** The loop of retries went by the clock.

**Fix.** It adds up its planned pauses and its attempts, and caps an attempt whose length is bounded.

**Tests.** `test_wait_counts_suspension`.

**Cost.** None. The data commands still take a suspension off the time left for their later calls.
