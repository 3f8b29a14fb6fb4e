# recut_put_never_clears_seal

**Found by** a model, testing the fix of seals.

**How it showed.** A non-blocking put ran out of time, and the rank put the same cells in two halves. Every seal got `cancelled`.

**Cause.** The client [knows an unsaved piece](seal_passes_failed_sealing_put.md) only by the hash of its box.

**Open.** It would have to keep the boxes, and subtract those that are saved. Nothing is lost: the message says to open the writer again, after which the seal succeeds.

**Test.** `test_recut_put_never_clears_seal`.
