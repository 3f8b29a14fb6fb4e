# one_host_name_stops_the_cluster

**Found by** a model, testing folders and mounts.

**How it showed.** Nodes that all returned under one host name joined, and then served nothing.

**Cause.** Hosts stayed the domains, and nothing reaches disk in a single one.

**Fix.** A cluster on a single host goes back to nodes as its domains, as if it had been founded there. Refusing the last join would have left folders
that were moved to one machine unreadable.

**Test.** `test_one_host_name_stops_the_cluster`.

**Cost.** None.
