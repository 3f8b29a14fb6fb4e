# short_wait_fails_on_silent_node

**Found by** a model, testing the fix of [short_wait_overruns](short_wait_overruns.md), which caused it.

**How it showed.** With one of five nodes paused, one command in five failed if its `--wait` was 1 s or less.

**Cause.** The new floor was just as long as a client waits for the first node that it tries.

**Fix.** A client gives that node at most half of its time to connect.

**Test.** `test_short_wait_fails_on_silent_node` in tests/bugs/deleting.

**Cost.** A client with under 2 s to connect leaves a slow node sooner.
