# wrong_retry_lets_seal_pass_failed_put

**Found by** a model, testing these fixes.

**How it showed.** A put timed out, and its retry was refused for too large a box. The seal then published fill values. No release had this.

**Cause.** A failed put [took its cells over](recut_put_never_clears_seal.md) from earlier failures, and its own stopped counting once it was seen.

**Fix.** It replaces only failures of the very same boxes.

**Cost.** None.

**Tests.** `test_wrong_retry_lets_seal_pass_failed_put`.
