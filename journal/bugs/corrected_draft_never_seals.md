# corrected_draft_never_seals

**Found by** a model, testing 0.6.0.

**How it showed.** The new draft got `cancelled` for ever.

**Cause.** Nothing marked the old draft's unsaved adds as seen.

**Fix.** Once a draft has given its caller its refusal, its adds hold back no later draft. They still hold back a plain seal.

**Test.** `test_corrected_draft_never_seals`.

**Cost.** None.
