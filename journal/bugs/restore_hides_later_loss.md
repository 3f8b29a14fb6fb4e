# restore_hides_later_loss

**Found by** a model, testing export.

**How it showed.** Steps 0 to 2 were exported, 3 and 4 acknowledged, and every node wiped. After the import, the consumer got 0, 1, 2 and 5, and no
word of a loss. Without the import it was told.

**Cause.** The export's record was taken as the stream's whole past.

**Fix.** In a cluster that may lack streams, the import notes where it ends. A next step above that, or a close, is a loss from there, as for a stream
that begins above step 0.

**Test.** `test_restore_hides_later_loss` and `test_a_restore_that_lacks_nothing_reports_no_loss`.

**Cost.** There, a stream that is not numbered in ones gets one `data_lost` that may be needless, unless it is rewound first.
