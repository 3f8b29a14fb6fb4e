# more_threads_than_promised

**Found by** a model, testing the client libraries.

**How it showed.** A client that made both blocking and non-blocking calls of 32 MiB or more had 8 threads, not 5.

**Cause.** It kept three lanes for each priority.

**Fix.** The three are for all priorities together. A transfer that wants another ends an idle one of another priority, or does without.

**Test.** `test_more_threads_than_promised`.

**Cost.** A program that alternates the two kinds starts its lanes, and their connections, anew each time.
