# early_restart_lists_unresolvable_name

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** A node that started before its network listed itself under a name that led nowhere, and stayed out for good.

**Cause.** With no route to any member it fell back to its host's name.

**Fix.** It first waits for its old address, a route, or a name that leads to it. If none comes within `--wait`, it fails and leaves the list alone.

**Test.** `test_early_restart_lists_unresolvable_name`.

**Cost.** None.
