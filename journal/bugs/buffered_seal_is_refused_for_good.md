# buffered_seal_is_refused_for_good

**Found by** a model, testing values.

**How it showed.** A sealing put with a buffer got `cancelled` at every retry, although the put that had failed before it had been repeated, with its pieces in another order, or corrected.

**Cause.** The client named a failed put by the list of its pieces, in the caller's order, and kept the note of a put that could never succeed.

**Fix.** Each piece [has its own note](seal_passes_failed_sealing_put.md), and a refusal for good stops counting once its caller has seen it. This costs nothing more.

**Tests.** `test_buffered_seal_is_refused_for_good`, and `test_a_corrected_put_may_be_sealed`.
