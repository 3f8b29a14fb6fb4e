# gets_rebuild_long_after_repair

**Found by** a model, testing release 0.4.0.

**How it showed.** After one node's crash, readers of columns stall for minutes on rebuilding fragments that were
repaired within seconds. Trigger: a node dies just before 128 readers on a host with 100 Mbit/s get columns of 32
producers' rows. The cluster is protected again after 5 s. The readers need 3 s, but after a minute only 47 were done,
and 720 MiB had been fetched. That grows with the number of readers. The manual gives the cost of a rebuild, but not
that gets go on paying it once the fragment is back.

**Cause.** src/client/getting.cpp (`Fetch`) locates once, and again only after a failure. A get that waits its turn at
the host's budget keeps that plan, so `GetTransfer` in src/transfer/get.cpp still seeks each fragment on the dead node,
and rebuilds its whole hull.

**Fix.** **Still open.** No fix has been tried.

**Test.** `test_gets_rebuild_long_after_repair`, which is expected to fail.
