# moved_flash_dir_loses_steps

**Found by** a model, testing the operator's commands. Also `moved_flash_reported_lost`.

**How it showed.** A stopped cluster's folder and `--flash-dir` were moved, and given at their new paths. Each node made an empty flash
folder beside its real one, and every evicted step became `lost`.

**Cause.** The recorded path was gone, and the new name hashed the new path of the cluster's folder.

**Fix.** A node looks for its folder's old name in the place that it is given, for memory too. `up` accepts a new `--flash-dir` or
`--memory-dir` in which it finds those names.

**Tests.** `test_moved_flash_dir_loses_steps`.

**Cost.** None.
