# lone_restart_passes_for_a_good_stop

**Found by** a model, tracing a chance failure of `test_failed_restart_forgets_steps`.

**How it showed.** Three nodes were killed after a put, and each was started alone and stopped again. Of a new run's nodes on other hosts, two refused to start, and one waited for them.
It probably had no part of the step. The two said only "parts of steps that may be unreleased", so all three records had forgotten the kill, and the fragments alone kept the key.
No step was lost, since a run needs all its founders. A step that has no fragments would have had no guard, which was not tried.

**Cause.** A process counted as having heard from a leader if its ledger had advanced. But a node that finds no leader applies its own log, as far as it knew that to be committed.
So a lone restart recorded a good stop, with a ledger that could lack the last acknowledged entries.

**Fix.** The node must also have had a leader's pulse. A leader has every acknowledged entry, and its own record then tells of them, or says that it was killed.

**Tests.** `test_lone_restart_passes_for_a_good_stop` kills one node before the put, and fails every time without the fix.

**Cost.** None.
