# reboot_after_founding_needs_operator

**Fixed.** It was never released.

**How it showed.** `test_mount_covers_flash` failed once in a run of the whole suite. It cuts the power as soon as `sluice up` returns. The nodes came back with all their folders, said that the cluster had run before and that none had its ledger, and waited for an operator.

**Cause.** A node noted the founding in its folder and beside the cluster file, and wrote its first copy of the ledger after that. The order was on purpose: the first put waits for the copy, so an acknowledged put implied the notes.
A reboot between the two left a known founding with no ledger, which is just what missing mounts look like.

**The missing rule.** A new cluster's node writes its first copy, then the notes, and only then reports the copy. One copy is enough for a salvage, since every disk has its id before its node joins.

| Option | Why not |
|---|---|
| The test waits for the copies | A reboot of all hosts with their disks must need nobody, at any moment |
| `sluice up` waits for them | The same, and nodes that a job script starts have no `up` |
| Note the founding at the next tick after the copy | A put could be acknowledged first, and a start beneath the mounts would then hide it |

`FoundingsTest.ARebootJustAfterTheFoundingNeedsNoOperator` cuts the power at the first note. It failed for each of its three seeds.
