# busy_ledger_refuses_unused_numbers

**Found by** a model, testing the fix of [strided_steps_fill_ledger](strided_steps_fill_ledger.md), which caused it.

**How it showed.** Beside 1,000 idle streams on small nodes, 53 of 300 steps that came a little out of order were refused for good, with `too_large`.

**Cause.** A stream's history was held to an even share among all streams, although the others kept none, and it was not histories that took the memory.

**Fix.** Only the histories' own size counts, and only the longest are cut. Every 64th entry looks, once streams take three eighths of the ledger.

**Test.** `Forgetting.SparesAShortHistoryWhateverElseFillsTheLedger`.

**Cost.** That look walks all streams. Histories are still cut when they take a quarter of the ledger. No fix can spare them all: the full lists of 16,384 streams would take about 27 GiB on every node.
