# early_writer_hides_forgotten_rewind

**Found by** a model, trying other testers' suspicions.

**How it showed.** A model opened its writer before the import, and then put a step again that had been read in the last
job. Its consumer got it twice.

**Cause.** A record of a later attempt would have fenced that writer, so the import dropped the record, with its used
numbers.

**Fix.** The ledger refuses that import.

**Test.** `test_early_writer_hides_forgotten_rewind`.

**Cost.** Such a job stops, where it could have gone on rightly from its very next step.
