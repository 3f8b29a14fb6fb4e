# holder_refuses_spare_host

**Found by** a model, testing the changes for nodes that move.

**How it showed.** On a spare host, `discard-on-exit` was started before the node, as in the recipe. It exited with 1, and the arena outlasted the job.

**Cause.** It refused at once while the node's record named another machine. That was right before nodes could move.

**Fix.** It waits, and refuses only at its end.

**Test.** `test_holder_refuses_spare_host` in tests/bugs/deleting.

**Cost.** One that is started on the wrong host says so later. It deletes nothing either way.
