# earlier_size_passes_new_quota

**Found by** a model, testing the tools. No release had it.

**How it showed.** After one small step, a step of a size from before the quota took 12 MiB under a cap of 10.

**Cause.** A stream may pass its cap with its usual steps once stripes have narrowed. Any size that it had ever
completed counted as usual.

**Fix.** The stream notes the largest step that its present quotas have accepted. Setting a quota on another stream no
longer ends that.

**Test.** `test_earlier_size_passes_new_quota`.

**Cost.** One number in each stream's record.
