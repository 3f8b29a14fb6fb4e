# new_steps_delete_kept_files

**Found by** a model, testing the fixes to recovery.

**How it showed.** After a restore from a backup, `status` said that the files of the later history stay until `forget`. They went as new steps were
released.

**Cause.** A restored ledger deals the generations of the later history again. Files are known only by generation, so each went with the new step of
its number.

**Fix.** A ledger that learns of a later history skips 2^34 generations past the start of that one, and keeps all files below. A salvage never lowers
the count.

**Test.** `test_new_steps_delete_kept_files`, and `test_later_steps_fill_node_for_good`, where files with still higher numbers outlasted `forget`.

**Cost.** None. Steps that are put before any node or client of the later history has called can still take its numbers.
