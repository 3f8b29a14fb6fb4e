# catalogs_with_nowhere_to_go

**Fixed.** It was what remained of [full_disk_stops_repair_of_backlog](full_disk_stops_repair_of_backlog.md).

**How it showed.** A node was lost behind a deep backlog, too few disks could take pages, and memory was full or `--ledger-memory` was set. Repair and export then stopped part of the way.

**Cause.** A repaired catalog could neither leave nor be paid for, so it kept its turn. Every edition needed two more disks than the parity, even for a step that was itself only in memory.

| Option | Verdict |
|---|---|
| An edition with one holder fewer | Does for one bad disk only, and a loss past the parity would then take whole steps |
| Editions that are only in memory | A durable step would be lost by a reboot because it had been repaired |
| **All the usual holders, of which only some have it on disk** | Chosen |

**The missing rule.** A catalog needs disks only as far as its step does. When one can neither stay nor leave, it is cut as a *makeshift*. The nodes whose disks work are drawn first. Every holder writes its pages to memory at once,
off the disk's thread since that may hang, and goes on trying its disk. The catalog leaves when all have done so. For a step that was sent to flash, each page must also be on one more disk than the parity.
With fewer disks than that the ledger's own copy cannot be written either, and repair waits rather than give up a durable step.

**A related fault.** `durable` took a holder's first word for good, even after its file had been deleted and could not be written again. A holder now says when its pages are off its disk, and `durable` counts the disks.

**Tests.** In `CatalogsTest`, `RepairGoesOnThoughTooFewDisksWork` and `AStepIsNotDurableWhileItsPagesCannotBeWrittenAgain`.
