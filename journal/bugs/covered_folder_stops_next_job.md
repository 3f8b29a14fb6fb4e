# covered_folder_stops_next_job

**Found by** a model, testing the fixes to recovery.

**How it showed.** A new job waited for ever for the last job's devices, on which nothing was left. The fix of
`copy_beneath_mount_discards_durable_steps` had brought this.

**Cause.** To keep released steps from coming back, a node never gave up a device if an older folder lay beneath it.

**Fix.** It sets that folder's ledger aside, and goes on after the usual 20 s.

**Test.** `test_covered_folder_stops_next_job`.

**Cost.** None.
