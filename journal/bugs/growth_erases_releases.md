# growth_erases_releases

**Found by** a model, testing the fix of groups that grow. `old_job_releases_for_grown_group` has the same cause.

**How it showed.** A step declared one more consumer. A running rank that had released the step before got it again, if it was a script or linked with 0.4.0, or never came back for it, if it opened steps by number. No release had this. A waiting rank of a replaced job also released the backlog for its successor.

**Cause.** [Growth](added_analysis_rank_skips_backlog.md) erased the releases, and left it to the client's `Next` to repeat its own.

**Fix.** The ledger keeps those releases apart. They count once the rank [shows that it runs on](slow_successor_of_old_rank_skips_step.md), and are dropped if it restarts while its group still holds the step.

**Cost.** One more set of ranks for each such step. An old job that runs on until the other ranks have finished a step still releases it for its successor, as ranks that were only added would make the same calls.

**Tests.** Those of both names.
