# down_misses_memory_dir

**Found by** a model, testing the operator's commands.

**How it showed.** After the folder of a cluster with `--memory-dir` was deleted, `down` exited with 0 and stopped nothing.

**Cause.** It searched only `/dev/shm`.

**Fix.** It also searches the place in `local.json` and, if the folder is gone, every place in which one of the user's running nodes holds a
lock.

**Tests.** `test_down_misses_memory_dir`.

**Cost.** None. What dead nodes left there is still for `sluice clean PLACE`.
