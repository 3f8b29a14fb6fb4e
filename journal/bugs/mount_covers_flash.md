# mount_covers_flash

**Found by** a model, testing the operator's commands.

**How it showed.** An empty cluster's nodes started just before their flash was mounted. They never spilled again, and puts got `backpressure` once
memory was full.

**Cause.** With no step at stake, a node made a new folder under the bare mount point. The mount covered it, and only a deleted folder was ever made
again.

**Fix.** A write that fails makes the folder again if it is covered and empty. A covered folder is told from an unmounted or moved one by its open
descriptor, whose path is then unchanged. Making it again whenever its path fails would have spilled to the root disk after an unmount.

**Test.** `test_mount_covers_flash`.

**Cost.** Files that were spilled before the mount are out of reach, as on a failed device, until their steps are released.
