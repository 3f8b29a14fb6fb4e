# upgrade_copy_takes_memory

**Found by** a model, testing backup and upgrade.

**How it showed.** An upgrade was rehearsed on a copy of a stopped 0.1.0 folder. The copy took the original's memory, and its `down
--discard` deleted it.

**Cause.** A copy is told from its original by paths that 0.1.0 never recorded.

**Fix.** The name of a data folder has a digest of the cluster's path. If that is not this folder's, and nothing has signed the memory, the
folder may be a copy: it does not start, and `down` leaves that data alone. The digest cannot be turned back into a path, so a move looks
the same. I thought of telling them apart by the files' change times, and dropped that, since the clocks of a shared file system and a host
may differ.

**Tests.** `test_upgrade_copy_takes_memory`.

**Cost.** A 0.1.0 folder that was moved must be started once at its old path, or with `--discard`.
