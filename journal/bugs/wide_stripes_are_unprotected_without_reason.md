# wide_stripes_are_unprotected_without_reason

**Fixed.** Nothing was lost, and the cluster was rightly called unprotected.

**Found by** a model, trying [a lead](../leads-backup.md).

**How it shows.** A step has stripes of 3+1, and two of five nodes die and are removed in turn. `status` then says "3 of 3 nodes are up, NOT
protected", and "Stripes are 2+1". It names neither the step nor a cure, and `host_exposure` is empty, though it should say what no node's state shows.

**Cause.** Three hosts cannot take a stripe's four fragments, so the fourth is never rebuilt. `src/node/absences.cpp` names a step that lacks more than
its parity, or has two parts on one host. This step does neither.

**Fix.** Whenever a cluster with a quorum is unprotected and no node's line shows why, `host_exposure` gives the first reason that applies: a lost step,
a part on a dead or removed node, too few voters, a node that is still checking or moving fragments, or a change that has yet to reach the disks.

**Test.** `test_wide_stripes_are_unprotected_without_reason`.
