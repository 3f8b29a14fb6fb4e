# node_dir_replaces_live_key

**Found by** a model, testing the operator's commands.

**How it showed.** A cluster had moved to nodes 3 to 5, and the folders of 0 to 2 were cleared. A new run in the same folder replaced its
key while it ran with an unreleased step.

**Cause.** A node checked the earlier run only if its own folder had a record of one.

**Fix.** Every founder puts the cluster in the file through the [one check](../one-check-before-deleting.md), with the folders that no
founder takes over.

**Tests.** `test_node_dir_replaces_live_key`.

**Cost.** A new run is refused while an added node of the old one was killed on another host, until `down` runs there or `--discard` is
given.
