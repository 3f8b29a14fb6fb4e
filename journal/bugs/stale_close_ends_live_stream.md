# stale_close_ends_live_stream

**Found by** a model, testing the fixes of displaced writers. Also reported as `second_borrower_loses_close`.

**How it showed.** A replaced writer closed while `sluice put` had borrowed the rank from its running successor, or just after. Readers got `end_of_stream`, and missed the successor's later steps. With two borrowers at once, a model's close was lost.

**Cause.** The ledger noted only that some earlier writer had closed, and any open erased the note. The leader also handed a rank back to the oldest running writer, whose close then counted.

**Fix.** Once the holder has detached, the newest earlier writer that is running or has closed decides. If it runs, it gets the rank. If the leader finds it silent, the next one decides.

**Test.** `OneRank.IsNotClosedByAWriterWhoseSuccessorRuns`, `IsClosedByAWriterThatClosedDuringTwoBorrowings` and `IsClosedByAWriterThatOutlivedAKilledBorrower`.

**Cost.** A close waits about 2 s if a later writer was killed. A successor that is silent for those 2 s passes for dead, so an older writer's close then counts.
