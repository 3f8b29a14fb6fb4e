# recut_put_never_clears_seal

**Found by** a model, testing the fixes of seals.

**How it showed.** A non-blocking put failed, and its cells were then saved in two halves. Every seal still got `cancelled`. No release had this.

**Cause.** [The note of a failed put](seal_passes_failed_sealing_put.md) had only hashes of its boxes.

**Fix.** It keeps the boxes, and each saved box is taken away from them.

**Cost.** A piece with an index list must still be repeated with the same list.

**Tests.** `test_recut_put_never_clears_seal`.
