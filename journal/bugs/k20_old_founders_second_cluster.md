# k20_old_founders_second_cluster

**Found by** a model, testing the known ways to lose data.

**How it showed.** Three founders were drained and wiped, and started again with the old cluster file. They founded a second cluster, which
acknowledged a put that the real one's consumer never got.

**Cause.** The running cluster never called nodes that had left.

**Fix.** The leader greets the removed nodes below its lowest member four times a second. Only the first node of a cluster file founds, and
every older file begins with one of those. They join again instead. If they are out of reach and found, the two [meet later](../foundings.md).

**Test.** `FoundingsTest.FoundersThatLeftAreCalledBackBeforeTheyFoundFromAnOldFile`.

**Cost.** The leader keeps dialling those addresses.
