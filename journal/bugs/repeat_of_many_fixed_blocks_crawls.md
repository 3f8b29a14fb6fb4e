# repeat_of_many_fixed_blocks_crawls

**Found by** a model, testing the fixes of puts. No release had this.

**How it showed.** A restarted rank took 62 s to repeat 6,000 started puts of fixed blocks, which had taken 1.8 s.

**Cause.** Each went alone, and was matched against the writer's whole part.

**Fix.** An unsealing call whose own layout is listed is a plain repeat, and may join a batch.

**Test.** `test_repeat_of_many_fixed_blocks_crawls`.

**Cost.** None. So many blocks are still slow to repeat in a step whose seal had brought them.
