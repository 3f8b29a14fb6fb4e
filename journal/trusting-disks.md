# What a salvage may conclude from the disks

**Problem.** The first design for [reboots](reboots.md) left five ways to a loss or a wrong answer, each in a narrow window. They share a cause:
something relied on a fact that no disk had yet, or that a disk could lose without a trace.

**Choice.** Each disk has an id that changes when it loses anything, and the ledger records it. A node counts, for votes and for `protected`, only once
that record is on disk. A salvage's ballot is on disk before its era starts. One rule says what a reader waits for.

Only the chosen options were built. The others fell to the arguments given. `DisksTest` and `RebootTest` stage each case, and fail with its fix taken out.

## A disk's id

A node used to call itself forgetful if its copy was missing or damaged in the middle. That was wrong both ways.

- A rotten last record looks like a torn append. With one other disk lost, a release came back.
- A node that had yet to write its first copy looked like one that had lost it. A few of those, and a salvage kept no step.

A second small file now notes how far the copy goes, and is synced after it. A copy that falls short of its note has lost something, wherever the damage
is. The note also has a random id, written before the node joins and drawn anew after any loss. A node is forgetful if its id is not the one in the
state that is being salvaged.

| Option | Verdict |
|---|---|
| Count a torn end as a loss | A power cut tears every voter's copy at once, which is the very case that must keep its steps |
| Follow each record with an empty one, after a sync | The same two syncs, but one bad sector or a truncation takes both |
| Write the whole copy before joining | A new node has no ledger yet |

The price is a second sync in each wait for the disks. It was not timed on a shared file system.

## Votes

A salvage asks the nodes that the disks list as alive. Nodes that had joined since could take the votes, be cut off, and go on beside the salvaged
cluster. Now a node gets no vote until its join is on disk, and no voter is dismissed if such nodes would be left with a majority. Reports from nodes that
no disk names never suffice by themselves. Ignoring those altogether was simpler, but a cluster with two parities could then grow into needing three
disks while only two counted.

## One start for each era

Two salvages of the same copies began different eras at the same index. A node that kept its power through both could apply the second's entries to
the first's state. The feed used to hold back nodes that the ledger did not list, but Raft's own messages went around that, and a voter that was listed as
dead could even be the one that salvaged. Now each node writes the ballot that it grants into its note, and starts from that term. A later salvage
therefore starts higher, and everyone else takes its snapshot. The feed's special case is gone.

Keeping unlisted nodes out of a salvage was the other way. It fails when such a node has the only state that is left.

## Readers

The gateway decided in three places whether a reader waits, and none covered `Open` by number: it could say `already_freed` for a release that a
reboot then undid. A reader that opened by number first also skipped the wait of its first `Next`. Now every answer to a reader passes one rule, in
`disk_copies.h`. A step for a running reader still waits for nothing.

Reading that code showed one more fault. A reader remembered only *that* it had been told of its era's loss. But an old writer can show that a rewind was
lost too, and a second salvage can fall between the word and the reader's move to the new era. Either makes the loss wider. The reader now remembers the
step that it was told, and is told again of a lower one. The first fix had it ask twice, around the move. That covered only the second case, and was removed.

## A cluster that is put back

Restored from copies of its folders, a cluster goes on in the same era, and hands out the same indices again. A running writer went on at step 100 of a
stream that now ended at 50.

| Option | Verdict |
|---|---|
| A node notices that its files are copies, by inode or birth time | A move to another file system makes the same files, and must open whole. It could only warn |
| A client remembers the highest index | The restored ledger soon passes it |
| And the Raft term | The restored ledger counts the same terms again |
| Each leader names its reign at random, and a client remembers the reign and the index | Chosen |

A client shows that landmark on each new connection. A replica that has passed it serves at once, and any other asks through the log. A ledger that
never was there begins a new era in place, with every stream in doubt. It keeps its complete steps, unlike a salvage with lost disks: somebody restored
them on purpose, and one forgotten client should not delete them. The ledger keeps 64 reigns, and believes a landmark that is older.

## Founding again

Once the history check really deleted every copy of the ledger, it found that the cluster could stay down for ever. Only node 0 founded, with every
founder, and some of those had been drained. Now the first node that `cluster.json` lists founds, when all that it lists are blank. That is the same rule
until a node leaves. A node that had left, and still has its folder, is never blank, so an outdated list founds no second cluster.
