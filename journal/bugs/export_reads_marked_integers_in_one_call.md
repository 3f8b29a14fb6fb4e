# export_reads_marked_integers_in_one_call

**Found by** a model, testing backup and upgrade.

**How it showed.** An export exited with 75 if a whole array of 64-bit integers with a fill value took longer than `--wait` to read from
flash.

**Cause.** It asked for the whole array's statistics in one call, and did the same for arrays of times.

**Fix.** Both ask for one part at a time, of at most a batch.

**Test.** tests/bugs/nodes/test_export_reads_marked_integers_in_one_call.py.

**Cost.** A call for each 16 to 32 MiB of such an array, one after the other. That was not measured.
