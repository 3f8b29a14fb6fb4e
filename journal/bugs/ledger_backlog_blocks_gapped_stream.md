# ledger_backlog_blocks_gapped_stream

**Found by** a model, checking a record of clients' calls against the promises.

**How it showed.** One stream's backlog of 1,462 small steps took over half of the ledger. Another stream, which counted from 1 or in tens, could then hold only one step.
Its reader kept that open until it had the next, so both waited for good.

**Cause.** A stream with a gap in its numbers leaves half of the ledger to the step that may yet fill the gap. That was judged by all streams' records, and before the rules for steps that a reader needs.

**Fix.** The half is not asked of a step that follows at most one unopened step, while its own stream holds under half. It is then treated as in a stream with no gap.
Judging every step by its own stream's records was rejected: two such backlogs would leave nothing for the steps that their readers wait for.

**Test.** `test_ledger_backlog_blocks_gapped_stream`.

**Cost.** It caused [later_step_takes_gap_fillers_records](later_step_takes_gap_fillers_records.md).
