# status_calls_moved_node_down

**Found by** a test that failed now and then.

**How it showed.** A node that had been replaced was not refused at its return, in 7 of 120 runs. The `status` that it asked for called its replacement down.

**Cause.** A survey stops waiting for a node whose connection is refused. The gateway had dialled the address of the node's earlier process. The first guess, that a second was too little for an answer on a busy machine, was wrong: a print in the check showed a prompt answer.

**Fix.** A refusal counts only at the address that the ledger has. Otherwise the survey asks again, and the link tries its next address.

**Test.** `test_a_node_that_was_replaced_is_refused_at_its_return` in tests/bugs/deleting, as a race.

**Cost.** The first `status` after a node has changed its address can take another round.
