# drain_drops_cluster_files_access_list

**Found by** a model, testing the operator's tools.

**How it showed.** The owner let one colleague read `cluster.json` and `cluster.key`, through an access list. After `sluice drain`, none of that
colleague's programs could connect.

**Cause.** The rewritten cluster file got the old one's mode, owner and group, but not its access list. The list's mask thereby became the group's
permission.

**Fix.** The draft gets the list too, by the code that `get -o` uses. It gets all its rights before it takes the file's name, so a colleague is not shut
out for a moment either. If the list cannot be copied, the group gets no rights.

**Test.** `test_drain_drops_cluster_files_access_list`.

**Cost.** None.
