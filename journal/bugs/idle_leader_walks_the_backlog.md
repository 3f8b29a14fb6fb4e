# idle_leader_walks_the_backlog

**Found by** a model, testing the limits.

**How it showed.** With no call at all, the leader's control thread took half a core behind 24,000 small steps.

**Cause.** `CatalogPolicy` walked every step 20 times a second.

**Fix.** Its passes have the warden's pace, 50 µs for each step and stream. They come ten times as often while catalogs
are on the move or awaited, since one pass a second would slow a group that catches up.

**Test.** tests/bugs/limits/test_idle_leader_walks_the_backlog.py.

**Cost.** Behind a deep backlog, an idle catalog may stay for a few seconds more.
