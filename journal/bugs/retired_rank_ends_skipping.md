# retired_rank_ends_skipping

**Found by** a model, testing groups of readers.

**How it showed.** Once one rank of a monitor was retired, the monitor skipped nothing and stalled the model.

**Cause.** A retired rank counts as having released every step, and a step with a release counted as begun.

**Fix.** A step counts how many of a group's releases are only retirements.

**Cost.** Steps that 0.4.0 declared after such a retirement still count as begun.

**Tests.** `test_retired_rank_ends_skipping`.
