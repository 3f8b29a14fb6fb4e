# restore_of_closed_stream_hides_loss

**Found by** a model, testing the fixes to recovery.

**How it showed.** As [restore_hides_later_loss](restore_hides_later_loss.md), for a stream that was closed at its export and went on in a later job.

**Cause.** That fix left out closed streams, as if they had ended for good.

**Fix.** They are treated alike. The import's own close counts too, since a consumer would otherwise get a clean end before the lost steps.

**Test.** `test_restore_of_closed_stream_hides_loss`.

**Cost.** In a cluster that may lack streams, the consumers of an imported stream that is closed get one `data_lost`, which may be needless. `sluice
forget` before the import avoids it.
