# wide_stripes_are_unprotected_without_reason

**Open.** Nothing is lost, and the cluster is rightly called unprotected.

**Found by** a model, trying [a lead](../leads-backup.md).

**How it shows.** A step has stripes of 3+1, and two of five nodes die and are removed in turn. `status` then says "3 of 3 nodes are up, NOT
protected", and "Stripes are 2+1". It names neither the step nor a cure, and `host_exposure` is empty, though it should say what no node's state shows.

**Cause.** Three hosts cannot take a stripe's four fragments, so the fourth is never rebuilt. `src/node/absences.cpp` names a step that lacks more than
its parity, or has two parts on one host. This step does neither.

**What would fix it.** `status` could name the oldest step that is wider than the domains that stay, and say to release it or add a host. That was not
tried.

**Test.** `test_wide_stripes_are_unprotected_without_reason`, which is expected to fail.
