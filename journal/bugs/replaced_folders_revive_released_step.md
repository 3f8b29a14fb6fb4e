# replaced_folders_revive_released_step

**Found by** reasoning, and first taken for a limit. A model then repeated it with real mounts.

**How it showed.** Two nodes of three were restarted on other devices while the ledger stayed whole in memory, and a step was released. At the next reboot both had their old devices,
and the third had none. The salvage went on, and served the released step.

Seed 91 of `AnyFoldersTest` then reached it by another way. One folder was replaced at a salvage, and a second host went down before it had written that, and returned with another folder.

**Cause.** Nothing on the old devices says that they were replaced.

| Option | Verdict |
|---|---|
| Note each disk's id beside the cluster file | A note that could not be rewritten would refuse a sound salvage. This was the argument that no fix exists |
| Note there the last entry that is on disk, each time that moves on, until the new disk counts | Chosen. Every sound salvage has passed an entry that was on disk, so a stale note refuses nothing. A salvage already makes this test of each folder's own last entry |

Only a node whose disk has replaced another writes it, so a cluster that never changed a disk can be put back from a backup as before.
The note is queued ahead of the node's next write of the ledger. A node that cannot write beside the cluster file has none, and the old folders then pass for a cluster that was put back.

**Tests.** `test_replaced_folders_revive_released_step`, `test_one_replaced_device_needs_nobody`, `FoldersThatWereReplacedAtOnceDoNotGoOnAlone` and the test after it, and the seeds of `AnyFoldersTest` past 200, which replace folders under a whole ledger.

Without the notes, 8 of 140 such seeds failed. With them, none of 2,135 did.

**It came back once, on a loaded machine.** The note was ahead of the node's next write, but a release could reach disk in the same write as the news of the new disks. It was then acknowledged before
any note was written, and a power cut in that moment left none. That cause is inferred from the code, since the failed run's logs do not show it. A staged test, `AReleaseAwaitsTheNoteThatAFolderWasReplaced`, shows the window. Such entries are
now acknowledged only after one more write.
