# upgrade_ends_model_under_quota

**Found by** a model, testing upgrades. No release had it.

**How it showed.** The upgrade of a grown cluster narrowed its stripes, and a running model under a quota got
`too_large`.

**Cause.** The earlier ledger has no record of a stream's sizes, so the stream did not count as having had any.

**Fix.** The migration takes the newest size for the largest. A stream that has declared a step since the quotas changed
counts as having had any size that the widest stripes would fit under its cap.

**Test.** `test_upgrade_ends_model_under_quota`.

**Cost.** Until its quota is set again, such a stream can pass the cap with a size that it never had.
