# restart_drops_second_founding_silently

**Found by** a model, with mounts that arrive under running nodes.

**How it showed.** An empty cluster's nodes started a few seconds before `--state-dir` was mounted. A job put three steps, and all nodes were later stopped and started. The
steps were gone, and nothing said so.

**Cause.** The nodes founded the cluster anew beneath the mount points, and went on writing there once it was covered. The restart found the earlier founding's folders.

**Fix.** [Folders and mounts](../folders-and-mounts.md). A node knows from its note that its device is not mounted, and waits. A covered folder protects nothing. A start is
refused if the folder and the note name foundings of which neither succeeded the other.

**Test.** `test_restart_drops_second_founding_silently`, and `test_a_folder_of_another_founding_than_its_note_is_refused`.
