# export_turns_refusal_into_consent

**Found by** a model, testing the fix of `repeated_archive_frees_refused_backlog`.

**How it showed.** An archive refused to free an imported backlog, and the next job's archive freed it.

**Cause.** The export saved the archive's subscription as if a user had made it.

**Fix.** It stays provisional if the stream holds imported steps. Keeping it so in every export would stop an archive
whose model had put steps while it was down.

**Test.** `test_export_turns_refusal_into_consent` and `test_thinned_archive_goes_on_with_its_own_backlog`.

**Cost.** None.
