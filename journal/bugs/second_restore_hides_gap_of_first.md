# second_restore_hides_gap_of_first

**Found by** a model, testing the fixes to restores and imports.

**How it showed.** After two restores with a gap, a consumer ended cleanly without the missing step.

**Cause.** The second rewind ended the news of the loss, as a model's restart would.

**Fix.** A restore's rewind puts that step back on the list of those that are missing.

**Test.** `test_second_restore_hides_gap_of_first`.

**Cost.** None.
