# export_hides_dormant_loss

**Found by** a model, testing the operator's tools.

**How it showed.** A stream lost all its steps in a reboot, and went dormant before its consumers had been told. `export` then exited with 0, and the next job's consumers never heard.

**Cause.** An export took its streams from `status`, and a dormant stream has only a hash for a name.

**Fix.** One that owes news keeps its name in its record, and an export asks for those. Keeping such streams awake would have let one reboot of an ensemble use up the places for new streams.

**Test.** `test_export_hides_dormant_loss` in tests/bugs/export.

**Cost.** Such streams share no record. An export with no names decodes every distinct dormant record once a round. Streams that went dormant under 0.2.0 have no name.
