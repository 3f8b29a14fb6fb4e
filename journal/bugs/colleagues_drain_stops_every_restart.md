# colleagues_drain_stops_every_restart

**Found by** a model, testing the operator's tools.

**How it showed.** After a colleague's `drain`, even one that was refused, no node could restart.

**Cause.** The command replaced `cluster.json`, which made it the colleague's, and nodes believe only their own user's file or root's.

**Fix.** Nobody but root replaces another user's file.

**Test.** `test_colleagues_drain_stops_every_restart`.

**Cost.** A colleague's `drain` or `remove` fails, and says to run it as the owner.
