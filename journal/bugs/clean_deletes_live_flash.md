# clean_deletes_live_flash

**Found by** a model, testing the operator's commands. Also `clean_deletes_running_old_release`.

**How it showed.** `clean --discard FLASH_DIR` deleted the spill files of running nodes that had made their flash folder again, or were of 0.1.0.

**Cause.** Only a lock on the flash folder showed that it was in use. It stayed on the deleted folder, and 0.1.0 never takes one.

**Fix.** A node locks the folder that it has made again. `clean` also looks for the cluster's locked memory in `/dev/shm`, whatever places it is given.

**Tests.** `test_clean_deletes_live_flash`.

**Cost.** One `fstat` for each spill file. For a running 0.1.0 with a `--memory-dir`, `clean` must still be given that place too.
