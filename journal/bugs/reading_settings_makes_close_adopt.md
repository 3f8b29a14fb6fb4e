# reading_settings_makes_close_adopt

**Found by** a model, testing the writers' fixes.

**How it showed.** A model was restarted without a rewind. One rank read a stream of settings, and closed before it had put anything. A step opened that was half of each run. No release had this.

**Cause.** A close [adopted the rank's earlier parts](relaunched_stage_strands_sealed_step.md) once its client had read any stream to the end, after an earlier reader.

**Fix.** A close adopts nothing. `SetWriter::out_of_input` stays in the formats, but is neither set nor read.

Counting only the steps that the earlier reader had released was weighed. But a dead run that had released its settings mixed the step too, and its restart makes the very calls of a stage whose input has run out.

The client's `has_unsaved` remembered only the last put, so a later success hid a failure. It served only this rule, and went with it.

**Cost.** The last step of a relaunched stage waits again, unless its launches share a name.

**Tests.** `test_reading_settings_makes_close_adopt` and `test_no_end_of_a_writer_adopts`.
