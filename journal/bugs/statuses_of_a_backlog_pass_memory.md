# statuses_of_a_backlog_pass_memory

**Found by** a model, testing the limits.

**How it showed.** Behind 20,000 small steps, 128 processes ran `sluice wait`. Nodes of 192 MiB took up to 612 MiB, and most
of the commands failed after their minute.

**Cause.** Each call made and held a whole status, at once and with no bound.

**Fix.** Statuses, listings, lists of steps and the images for exports take turns at one `ReplyRoom`. Calls for the status
that wait together share one. See [the design](../work-at-the-limits.md#long-replies).

**Test.** tests/bugs/limits/test_statuses_of_a_backlog_pass_memory.py, which now also wants every command to succeed.

**Cost.** A reply of over 256 lines may wait for others, and then for 1 µs for each of their lines.
