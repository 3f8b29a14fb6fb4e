# strided_steps_fill_ledger

**Found by** a model, testing the ledger's rules.

**How it showed.** 56 streams whose numbers went up in tens all stopped for good near their 3,300th step, with no step live.

**Cause.** Each such step took an interval of 144 bytes, up to 4,096 a stream, and nothing could take that memory back. The lists of aborted and given-up steps were alike.

**Fix.** An interval has a stride. Uneven numbers still take one note each, so once those take a quarter of the ledger, the longest lists are cut to one length.
Two versions in which each stream kept to a share by itself failed. With an even share of a fixed part, streams that came one after another each kept the share of their own time, and those
add up without bound. A share of what the others left [hit short histories](busy_ledger_refuses_unused_numbers.md).

**Test.** `Forgetting.IsNotNeededForNumbersThatGoUpEvenly` and `KeepsTheHistoriesOfManyStreamsFromFillingTheLedger`.

**Cost.** On a ledger that is that short, a stream with uneven numbers answers `too_large` for old steps sooner. Before, it stopped.
