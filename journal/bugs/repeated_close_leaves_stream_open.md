# repeated_close_leaves_stream_open

**Found by** a model, testing the fix of [displaced_writer_never_ends_stream](displaced_writer_never_ends_stream.md).

**How it showed.** A displaced writer's close failed in an outage. Its repeat succeeded, but the stream never ended.

**Cause.** Only a first close took the rank back. A repeat could not know whether the first had taken effect, and a later writer had then left the stream open.

**Fix.** A close first looks at the ledger, once, and it and its repeats take the rank only from writers that had opened by then.

**Test.** `OneRank.IsClosedByADisplacedWritersSecondTry`.

**Cost.** One more round in each writer's close.
