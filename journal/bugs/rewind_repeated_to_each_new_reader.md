# rewind_repeated_to_each_new_reader

Release 0.3.0 has it too. No step was lost, and no bytes were wrong.

**Found by** a random test of index lists, which answered each `rewound` by opening a new reader, and kept the old ones.

**How it showed.** The manual says that a consumer counts as told of a rewind when it calls again through the same client, on any reader. But while the reader that was told stayed open and made
no call, each new reader got `rewound` again.

**Cause.** What a caller had taken reached the session, where a new reader looks, only when the old reader was dropped.

**Fix.** The session notes the news as the caller takes it, and forgets it once any reader has confirmed it. Dropping a reader now does nothing. A new reader's `Confirm` counts as a call too.
The note names the stream's life. Without that, a note that outlived a forgotten stream would confirm a rewind of the next stream of that name, which nobody had heard of.

**Test.** `test_news_of_rewinds.py`. `SharedReader.LeavesARewindToItsSuccessorUntilItsCallerHasActedOnIt` had played a restarted process with a new reader of the same client, and so demanded the bug. Its successor is now another client.
