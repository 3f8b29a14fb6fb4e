# second_reboot_hides_gap_of_restore

**Found by** a model, testing the operator's tools.

**How it showed.** After a second reboot and restore, nobody was told of a step that the first restore had lacked.

**Cause.** Once passed, the gap was kept only as news. The salvage merged that into its own loss, and the restore ended
both.

**Fix.** The stream keeps its [gaps](../restores-with-gaps.md#one-record-of-gaps) apart from the news of them.

**Test.** `test_second_reboot_hides_gap_of_restore`, and the drawn chains of
`test_consumers_hear_of_each_step_that_they_lack`.

**Cost.** A consumer that has been told is told again after each restore to an earlier step. The ledger's record of a
stream and of a loss has changed.
