# export_skips_unput_step

**Found by** a model, testing backup and upgrade.

**How it showed.** Step 1 was declared and never put, and step 2 was complete. Both commands exited with 0, and the consumer read 0, 2, end of stream.

**Cause.** A step with no put was left out of the index, which hid the gap.

**Fix.** It is listed as unfinished if a later step is listed.

**Test.** `test_export_skips_unput_step` in tests/bugs/export.

**Cost.** None.
