# rewind_hides_second_reader

**Found by** a model, testing the clients.

**How it showed.** A second program took steps 1 to 6 of a busy analysis, and the model rewound to step 3. The analysis ended cleanly with the steps
0, 3 and 4.

**Cause.** The ledger keeps a consumer's last four releases as proof of a second reader. The rewind erased all four, and the earlier ones that they
had pushed out did not come back.

**Fix.** A rewind that leaves a consumer no mark sets them aside, with the attempt that it ended. The answer to the reader's confirmation has them,
and the reader compares them with what it had in that attempt. The finder's idea, to mark the highest released step below the rewind, fails since the
ledger does not know whether that was opened, or skipped, or released by an operator.

**Test.** `test_rewind_hides_second_reader`.

**Cost.** Up to four more numbers for each run of ranks, after a rewind. No more round trips. A reader is also fenced if all that the other took was
discarded, provided that was four steps, or all that the consumer had read.
