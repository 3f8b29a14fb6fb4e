# later_step_takes_gap_fillers_records

**Found by** a model, testing the fix of [ledger_backlog_blocks_gapped_stream](ledger_backlog_blocks_gapped_stream.md), which caused it.

**How it showed.** Another stream's backlog had filled the ledger, and a reader had steps 0 and 1 open. Step 3 was put before step 2, and took the last of the room, so step 2 waited for good.

**Cause.** The step after a gap could fill the ledger to the same limit as the step that belongs in the gap.

**Fix.** It must leave room for one more step like its stream's largest, unless readers have gone past the gap and need this very step next.

**Test.** `test_later_step_takes_gap_fillers_records`.

**Cost.** Beside a full backlog, a stream that counts in tens gets a second step only if two fit in 3/64 of the ledger.
