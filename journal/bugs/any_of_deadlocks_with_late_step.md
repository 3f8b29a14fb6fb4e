# any_of_deadlocks_with_late_step

**Found by** a model, testing groups of readers.

**How it showed.** A reader in `any_of` and the put of the step that it awaited waited for each other.

**Cause.** After a gap in the numbers, only a reader's pin lets a step take the last room, and a peek pins nothing.

**Fix.** A peek that finds its step without room has the ledger note that it is awaited.

**Cost.** One command for each such step. The note outlasts the reader.

**Tests.** `test_any_of_deadlocks_with_late_step`.
