# displaced_release_passes_after_reboot

**Fixed.** **Found by** a model, testing workers under reboots.

**How it showed.** A worker lost its step to another, and all hosts rebooted. Once the other had released the durable step, the first one's release succeeded too, where the manual promises `conflict`. Nothing was lost.

**Cause.** `WentWithSalvage` took any step that was no longer live for one that the salvage had lost, and accepted its release before `CheckNotTaken` was asked.

**Fix.** For a step that is known to have been freed, that check is made there too.

**Test.** `test_displaced_release_passes_after_reboot`.
