# clean_in_container_deletes_live

**Found by** a model, testing the operator's commands. Also `down_in_container_leaves_nodes`.

**How it showed.** In a container that shared `/dev/shm` but not the process ids, `clean --discard` removed a running cluster's memory. `down`
removed its files, and left its nodes where no command found them.

**Cause.** The kernel names no process for a lock whose holder is in another namespace, and that was taken for no lock.

**Fix.** A folder is in use if it is locked at all. `down` refuses while it cannot see the holder, with `--discard` too, since it could not stop it.

**Tests.** `test_clean_in_container_deletes_live`, `test_down_in_container_leaves_nodes`.

**Cost.** None.
