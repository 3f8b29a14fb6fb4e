# seal_passes_failed_sealing_put

**Found by** a model, testing values.

**How it showed.** A rank started a put, and then an empty seal. The put ran out of time under backpressure, and the seal got room. Readers had the fill value for the rank's tile, with no error.

**Cause.** The client noted a non-blocking put as unsaved only if it did not seal. It also dropped its notes when it refused a seal without a buffer, so a second seal passed.

**Fix.** `UnsavedPuts` notes the pieces of every non-blocking put that fails, however it ends. A note goes when its piece is saved. If the put was refused for good, the note does not hold against seals that are
made after the caller has taken that error. A seal that was already queued is still refused, so the outcome does not depend on which thread runs first.

**Cost.** A program can no longer do without a put that timed out by sealing twice: it must open its writer again. A failed put that is never repeated keeps 8 bytes a piece until the writer goes. Programs must be linked again to gain the fix.

**Tests.** `test_seal_passes_failed_sealing_put`, and `tests/bugs/writers/test_seals_behind_failed_puts.py`.
