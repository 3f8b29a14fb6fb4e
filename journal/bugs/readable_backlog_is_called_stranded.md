# readable_backlog_is_called_stranded

**Found by** a model, testing release 0.6.0.

**How it showed.** After a covered loss, `recover` lists a readable backlog as lost, and `remove` wants `--discard`. Three hosts have two nodes each,
and one host is destroyed. There is no spare host to repair onto. Right: `recover` says that the cluster waits for nothing, and `remove` succeeds. So
it is for steps whose records stay in the ledger, which is the control. Got: `recover` exits with 75 and lists steps under "Steps lost", the status
says that they "may be unreadable", and `remove` refuses and advises to abort them or to give `--discard`. All can be read.

**Cause.** `MayLackMoreThanParity` (src/node/absences.cpp) counts each absent node as a domain of its own once a summary has `any_misplaced`. That is
set for a fragment on a dead node too, and not only for two in one domain. For the same reason `MayBeMisplaced` tells, during a drain, of "two parts
of a stripe on one host" where each host has one node.

**Fix.** A summary also notes the worst company of any fragment, with dead and draining nodes in their places. The status goes by that. A summary of
release 0.6.0 lacks it, and is judged as before.

**Test.** `test_readable_backlog_is_called_stranded`.

**Cost.** Two bytes for each catalog that has left the ledger.
