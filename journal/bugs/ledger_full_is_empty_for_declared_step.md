# ledger_full_is_empty_for_declared_step

**Fixed.** **Found by** `Promise.AndTheStepAfterThoseThatAreOpen`, once the sizes of records had changed.

**How it showed.** A backlog had filled the ledger, and `ledger_full` was empty.

**Cause.** It looked only for a declaration that was or would be refused. By a matter of bytes, a backlog's last step is declared instead, and waits for room for its puts.

**Fix.** Such a step counts too. The test is unchanged.
