# prune_stops_running_archive

**Fixed. It stopped the archive.** No release had it.

**Found by** a model, testing the [archive's new rules](../archive-rows-that-stand.md).

**How it shows.** A prune took the folder over from a running archive, which then ended.

**Cause.** A prune now writes the short last row, and cannot see the lease, which is in the cluster.

**Fix.** Part 0 touches its lock file twice a second, and a prune first watches that.

**The price.** A prune of an archive takes 3 s longer.

**Tests.** `tests/bugs/archive/test_prune_stops_running_archive.py`.
