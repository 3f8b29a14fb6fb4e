# export_during_restore_empties_backup

**Found by** a model, testing export.

**How it showed.** After a reboot, the operator rewound the stream to import its backup. An export to that folder in between struck every step from
the index. Both commands exited with 0.

**Cause.** A rewind was taken as proof that the saved steps had ended, but it is also how a restore begins.

**Fix.** The ledger notes a rewind over lost steps, until a writer declares a step. Meanwhile an export leaves that stream's record in the folder
alone, and says why, unless all its steps are back. Keeping the steps in the index for good would have brought an old attempt back behind a model's
new one.

**Test.** `test_export_during_restore_empties_backup` and `test_a_model_that_goes_on_after_a_loss_ends_the_saved_steps`.

**Cost.** A job that ends between such a rewind and its first put must export to another folder.
