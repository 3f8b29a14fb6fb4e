# restore_skips_discarded_steps

**Found by** a model, testing the changes to export and import.

**How it showed.** After a reboot, a rewind and an import, a consumer was told to discard its results from step 0, and was then given step 2.
The fix of [import_after_rewind_fails](import_after_rewind_fails.md) brought this in.

**Cause.** The import applied the export's releases, although the rewind had just voided what they stood for.

**Fix.** A step that a rewind in the importing cluster covers comes without releases or give-ups, as one that is put anew does. I did not limit that to the
ranks that the rewind left behind. The ledger forgets who those were once they read on, so a slow or repeated import would have opened the gap again.

**Test.** `test_restore_skips_discarded_steps` in tests/bugs/export. `test_import_after_rewind_fails` demanded that the release was kept, and now demands that it is not.

**Cost.** A group that had released such a step only in the other cluster gets it a second time.
