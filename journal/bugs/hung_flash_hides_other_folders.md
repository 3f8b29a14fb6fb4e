# hung_flash_hides_other_folders

**Found by** a model, testing [the flash's history](../flash-history.md), which caused it. No release had it.

**How it showed.** A node's flash device hung. Its state folder was then unmounted, and `status` still called the cluster protected. Nor did the node notice
that its memory was deleted.

**Cause.** The thread that watches the folders also wrote the history, and waited for that write.

**Fix.** Each such write has a thread of its own, one at a time.

**What stays.** The node's exit waits for that write, so also if it had nothing to spill. No process can end while a thread of it waits for a frozen file system.

**Test.** `test_hung_flash_hides_other_folders`.
