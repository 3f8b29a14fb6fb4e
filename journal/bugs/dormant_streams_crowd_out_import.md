# dormant_streams_crowd_out_import

**Found by** a model, testing the fix of [export_hides_dormant_loss](export_hides_dormant_loss.md), which caused it.

**How it showed.** An export had the records of 4,900 finished streams that owed news. They used up the names of an equal cluster, and the one stream with a step was left out, with exit code 1.

**Cause.** Streams began in the order of their names.

**Fix.** Those with steps go first.

**Test.** `test_dormant_streams_crowd_out_import` in tests/bugs/export.

**Cost.** Such an import still exits with 1, and names the records that it left out.
