# spares_hide_the_listed_nodes

**Found by** the tests of upgrades.

**How it showed.** An old store was started at new addresses, and a node was killed. A new client then tried only the store's old addresses, until its
timeout. No release had this.

**Cause.** Before the nodes had joined, the ledger had their old addresses, so none matched the cluster file, and they wrote those as
[spares](listed_joiners_block_a_new_founding.md). After a failure, a client took a spare's address in place of the listed one.

**Fix.** Clients try both. A node looks at the file only once it has joined, and takes the spares out when the listed nodes will do.

**Test.** `Version1Store.IsStillProtectedAfterAnotherRestart`, which failed in 3 of 5 runs.

**Cost.** None.
