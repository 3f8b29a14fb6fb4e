# strided_steps_fill_ledger

**Found by** a model, testing the ledger's rules.

**How it showed.** 56 streams whose numbers went up in tens all stopped for good near their 3,300th step, with no step live.

**Cause.** Each such step took an interval of 144 bytes, up to 4,096 a stream, and nothing could take that memory back. The lists of aborted and given-up steps were alike.

**Fix.** An interval has a stride. Uneven numbers still take one note each, so once the streams' own records take a quarter of the ledger, each list keeps only an even share of what
the other streams leave of a half. An even share of a fixed part was not enough: streams that came one after another each kept a share of their own time, and those add up without bound.

**Test.** `Forgetting.IsNotNeededForNumbersThatGoUpEvenly` and `KeepsTheHistoriesOfManyStreamsFromFillingTheLedger`.

**Cost.** On a ledger that is that short, a stream with uneven numbers answers `too_large` for old steps sooner. Before, it stopped.
