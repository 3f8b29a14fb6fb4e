# release_after_salvage_ignored

**Found by** a model, testing the fixes of recovery.

**How it showed.** After a reboot that cost its stream nothing, an older reader released a new step by number. The call succeeded and freed nothing.

**Cause.** Any release from an earlier era was taken for that of a step which had gone with the salvage.

**Fix.** If the stream has lost nothing, the release counts. If it has, and the step was written since, it fails with `data_lost`, unless the reader had
the earlier step of that number open.

**Test.** `RebootTest.AnOldReadersReleaseOfALaterStepCountsOrFails`, and `test_release_after_salvage_ignored`.

**Cost.** None.
