# adds_with_shared_coordinates_crawl

**Found by** a model, testing 0.6.0.

**How it showed.** A draft of 1,000 such adds got `unavailable` after 20 s on an idle cluster.

**Cause.** A batch was bounded by its boxes alone, so its command was refused for its size, again for every add.

**Fix.** A batch takes at most 256 KiB of shared values. To send each only once would make a member depend on an earlier one, which the ledger may leave out.

**Test.** `test_adds_with_shared_coordinates_crawl`.

**Cost.** Such a draft takes 23 batches and not one.
