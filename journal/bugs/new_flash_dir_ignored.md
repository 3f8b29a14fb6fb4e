# new_flash_dir_ignored

**Found by** a model, testing the operator's commands.

**How it showed.** Flash was copied to a new device, and the nodes were started with the new `--flash-dir`. They went on in the old one, in silence.
Clearing that then lost every evicted step.

**Cause.** A node kept its recorded folder whenever that existed, whatever its options said. `--memory-dir` had the same fault.

**Fix.** A node refuses a `--flash-dir` or `--memory-dir` other than the one that has its data, and names both. It does not take the copy, which may
be older than its last run.

**Test.** `test_new_flash_dir_ignored`.

**Cost.** The old folder must be deleted or renamed before the nodes start on the copy.
