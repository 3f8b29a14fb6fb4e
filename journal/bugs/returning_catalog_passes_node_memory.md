# returning_catalog_passes_node_memory

**Found by** a model, testing admission under pressure. Another found `opening_a_large_catalog_passes_memory`, which is
the same bug.

**How it showed.** Every node passed its `--memory` by up to a tenth at the same moment, when a lagging reader or an
observer opened a step of 660,000 to a million boxes in a full cluster.

**Cause.** When the step's catalog left the ledger, its loan was repaid, and backlogs took that memory. The first
catalog that is wanted must return whatever the cost, or nothing could be read, so it came back with no memory behind
it.

**Fix.** The nodes keep the loan of the largest catalog that is away, and catalogs take turns in it. [The loans'
page](../loans.md) has the options.

**Test.** `test_returning_catalog_passes_node_memory` and `test_opening_a_large_catalog_passes_memory`.

**Cost.** A backlog with such a step is shorter by one catalog's loan. Steps that fit the ledger's own share cost
nothing. In a full cluster, repair and readers take turns with large catalogs, where each had one of its own.
