# work_command_names_cluster_otherwise

**Open.** **Found by** a model, testing the fix of [work_command_reads_next_attempts_step](work_command_reads_next_attempts_step.md).

**How it shows.** The command of `sluice work` gives `--cluster` a relative path, where the worker has an absolute one. After a rewind its `sluice get --observe` succeeds, and saves the new attempt's bytes under the old attempt's name. The worker still exits with 5.

**Cause.** `CheckIsWorkersStep` compares the two paths as text, and checks nothing if they differ.

**Test.** `test_work_command_names_cluster_otherwise`, which is expected to fail.
