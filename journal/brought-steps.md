# Steps that only the mislaid disks know

**Superseded.** This was the design of release 0.3.0. Its code and tests are gone, since a salvage now [waits for missing disks](missing-disks.md).

**Problem.** A salvage [withholds](withheld-steps.md) the steps that its copy has on flash. If every recent copy was in a mislaid folder, the
ledger had no record to withhold. The survivors deleted their spill files at once, and the other nodes deleted theirs when they returned.

**Choice.** A node that returns with a further copy brings the records before it joins: each stream's history, then one command for each step.
The steps keep their generations, so their fragments are found again, and are withheld like the others until enough disks have spoken.

| Rule | What would go wrong otherwise |
|---|---|
| Only the furthest copy so far may bring, and nothing is handed back until it has finished | An older copy would bring a step that a later one saw end |
| The further copy says which disks are still missing | The old copy does not know the nodes that joined, which may have gone on alone |
| The history comes with the steps | A consumer would get a step again without word of the rewind between |
| Releases and aborts are noted in the stream meanwhile | A release of a step that the ledger did not know succeeded, and the step then came |
| A stream that has been rewound or written takes nothing | Two histories would share its step numbers |
| Keepers hold the files of unknown steps from the copy's era, until their flash or index is full, or `sluice forget` | With five of nine folders mislaid, the other four deleted more than the parity |
| A known step's record is replaced only if fragments have moved since | Any power cut leaves one copy an entry ahead, which would send the whole ledger through the log |

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Send the whole copy in one entry | Every replica would hold two ledgers at once |
| Merge the copies in another salvage | It needs every node, and drops all steps in memory |
| Send a step's stored record as it is | Its sums and its places in shared tilings belong to the other ledger. Built up put by put, it is counted and checked by the usual code |
| Keep the copy in memory from the start | Every start would hold the ledger twice. It is read again, and only by a node that has news |
| Refuse what passes the ledger's budget | That loses the steps. They fitted once, so they are taken, and new steps wait |
| Keep unknown files until an operator speaks | After a real loss of disks they would hold flash for ever |

## Folders that stood in

A wrong folder gets a disk id and a copy of its own. If the steps were handed back meanwhile and the true folders then returned, the next salvage
withheld them for the *wrong* folders, which nobody would ever start again. Nothing can prove that those recorded no release. But that is the case of
[a cluster that is put back](trusting-disks.md#a-cluster-that-is-put-back), whose complete steps stay readable with their streams in doubt. So the ledger
remembers the disk that a node had when steps last went to flash, and that disk speaks for the one that replaced it. It does not work the other way.

## What random starts found

`NoSeriesOfWrongFoldersLosesAStepOrBringsOneBack` stops some copies early, and starts 3 to 7 nodes up to three times with other wrong folders.
With the rules above, 12 of 1,196 clusters still withheld their steps at the end. In each, two starts had had no folder in common, and so had salvaged side by side.
Such a copy has a higher index, but knows no more of the lost entries than its own salvage did. It now speaks only for that much, and for what ended on its side.
Taking its index at face value would have deleted steps that it never knew.

A survivor that missed a salvage begins its own at the same index. See [rival histories](rival-histories.md) for what happens when all then restart with their true folders.

## What it costs

A node with news joins only after a round trip for each stream and each 256 KiB of records. Meanwhile it holds its old ledger beside the new one.
