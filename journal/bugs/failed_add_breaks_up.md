# failed_add_breaks_up

**Found by** a model, reading the operator's commands.

**How it showed.** After an `add` that found no memory, every `up` exited with 1.

**Cause.** The count of nodes was raised before the new one started, and never lowered.

**Fix.** `add` and `up --nodes` take back the nodes that ended before they had a ledger.

**Test.** `test_failed_add_breaks_up`.

**Cost.** None.
