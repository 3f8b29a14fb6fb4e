# rewind_of_large_group_blocks_streams

**Found by** a model, testing the ledger's rules.

**How it showed.** After a rewind of a stream with a million consumers, small nodes refused every writer and every new stream.

**Cause.** The rewind noted where each rank stood, at 108 bytes a rank, with no check of room.

**Fix.** Neighbouring ranks that stand alike share a note, so only ranks that act add any. Version 2's groups are converted, also in dormant streams.

**Test.** `News.TakesRoomOnlyForRanksThatDiffer`, and `Version2Log` for the conversion.

**Cost.** 200 bytes for a rank that differs from both its neighbours. An upgrade decodes the ledger once more.
