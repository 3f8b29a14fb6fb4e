# k11_misspelt_group_clean_end

**Found by** a model, testing the known issues.

**How it showed.** Once a stream had named 256 groups, a misspelt group's loop ended cleanly.

**Cause.** The check gave up at that bound.

**Fix.** A group that the stream does not remember gets `invalid_argument`, unless its reader has had a step.

**Test.** `Forgetting.GroupsGivesACleanEndOnlyToAReaderThatHasHadAStep`.

**Cost.** A new reader of a forgotten group gets that error too.
