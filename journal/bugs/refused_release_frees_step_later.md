# refused_release_frees_step_later

**Found by** a model, testing the ledger's rules.

**How it showed.** A release was refused with exit code 5. A stalled copy of it arrived after the script had run `next`, and freed the new
step unread.

**Cause.** The refusal was judged by the consumer's state when the command was applied.

**Fix.** The look that comes before a release gives the attempt that the consumer last read in, and the release carries it. Every copy gets
the same answer.

**Test.** `News.RefusesALateCopyOfABlindReleaseAsItDidTheFirst`, and `test_refused_release_frees_step_later` for the client's part.

**Cost.** None.
