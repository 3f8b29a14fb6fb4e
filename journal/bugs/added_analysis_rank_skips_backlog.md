# added_analysis_rank_skips_backlog

**Found by** a model, following the manual from one job to the next.

**How it showed.** The next job declared its analysis with three ranks in place of two. The old ranks read their thirds of the imported backlog and freed it. The new rank began after it, and all ended cleanly.

**Cause.** A step was owed only to the ranks that its own declaration named.

**Fix.** A declaration that enlarges a group deals the group's unfinished steps anew, to all the ranks. Exports carry that size. A rank that had released such a step gets it again only if it restarts. [The design](../who-is-owed-a-step.md) has the other options.

**Cost.** A restarted rank gets a step again that it had released but its group had not finished. A new rank that opens steps by number must release the backlog too.

**Tests.** `test_added_analysis_rank_skips_backlog`, `OwedSteps.*` and `tests/bugs/readers/test_steps_that_are_owed.py`.
