# release_ahead_hides_second_reader

**Found by** a model, testing these fixes.

**How it showed.** A reader that had released a later step by its number was not told that another took its steps. No release had this.

**Cause.** So that [a script's look at that step](script_takes_running_readers_steps.md) would not fence it, it counted everything up to there as its own doing.

**Fix.** The ledger counts a release by number as a read only if its caller has opened nothing.

**Cost.** None.

**Tests.** `test_release_ahead_hides_second_reader`.
