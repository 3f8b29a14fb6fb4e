# wait_counts_suspension

**Found by** a model, testing the operator's commands.

**How it showed.** A job was suspended for longer than `--wait` while its nodes met. They and `wait` gave up as soon as it was resumed.

**Cause.** The loop of retries went by the clock.

**Fix.** It adds up its planned pauses and its attempts, and caps an attempt whose length is bounded. The data commands measure what is
left of `--wait` by a clock that a thread ticks, and that leaves out gaps of 2 s or more, as the client's does.

**Tests.** `test_wait_counts_suspension`, `test_a_data_command_leaves_out_a_suspension`.

**Cost.** One more thread in each command that connects.
