# replaced_job_ends_cleanly

**Fixed.** **Found by** a model, testing groups that change their size, before 0.6.0.

**How it showed.** A smaller job takes over a backlog, and frees all of it. A rank of the old job that has no successor then gets the end of the stream, though it lacks steps. Likewise, once a new job has finished the only step that declares its size, a late old rank takes the backlog back, and the new job is refused for good.

**Cause.** Only live steps said which size the group has.

**Fix.** The last freed steps' records count too, and a reader of another size gets `conflict` in place of the end. A full ledger forgets those records, and so does a dormant stream. No part is freed unread then either. A size in the group's own record would last, but each rewind would have to undo it.

A reboot of all hosts could also undo a takeover, so that the new job's next release was refused. That entry now reaches disk first.

**Tests.** `test_replaced_job_ends_cleanly`, `test_reboot_hands_the_backlog_back`, `test_replaced_job_takes_the_backlog_back` and `GroupRanks.TheSizeThatWasDeclaredLastOutlivesItsStep`.
