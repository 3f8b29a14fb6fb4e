# idle_leader_walks_the_backlog

**Found by** a model, testing the limits.

**How it showed.** With no call at all, the leader's control thread took half a core behind 24,000 small steps.

**Cause.** `CatalogPolicy` walked every step 20 times a second.

**Fix.** Its passes have the warden's pace, 50 µs for each step and stream. They come ten times as often while catalogs
are on the move or awaited, since one pass a second would slow a group that catches up.

**Test.** tests/bugs/limits/test_idle_leader_walks_the_backlog.py.

**Cost.** Behind a deep backlog, an idle catalog may stay for a few seconds more.

**Later.** On a busy machine the leader still took 0.05 to 0.06 of a core more than its followers, which is all that the test allows. The catalogs' pass was the largest part.
It now comes a fifth as often while no step comes or goes and nothing awaits it, and the leader takes 0.02 more. The test is unchanged.
