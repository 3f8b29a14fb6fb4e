# Deleting `--ledger-memory`

The option fixed the ledger's share of a node, and so forbade it to borrow. The manual already advised against it, and two open bugs had been seen only with
it: [a late rank](bugs/full_ledger_shuts_out_late_rank.md) and [a large group](bugs/large_group_cannot_free_full_ledger.md) were shut out of a full ledger.
The guess that deleting it would end both was wrong for the second, which returns once the loan is used up too. The first got a rule of its own.

## Nodes that hold data under it

Their arenas have another size, and a node refused to start on such an arena.

| Option | Verdict |
|---|---|
| Drain before the upgrade | Needs spare nodes, or a reader that has caught up |
| Resize the arena | Would move acknowledged fragments |
| Keep the arena, and work the ledger's share out from its size | Chosen. Nothing was recorded, and nothing need be. The usual share returns with the next new arena |

A conversion rule that made all listed nodes lend at once was built, for fear that a node which returned with the usual share would be refused as too small.
It broke the test that a converted ledger lists the same nodes, and was needless: only a node that is new is judged by its size. It was dropped, so a ledger
borrows once every node has started again.

The option is still accepted, with a note that it has no effect, so that old job scripts start.

Clusters of 0.5.0 with ledgers of 6, 32, 40 and 100 MiB, in nodes of 64 to 256 MiB, were upgraded whole, also with a node rebooted before or afterwards.

## What it had hidden

Two tests of a late rank's tiny puts gave the ledger a large share, so that only their bytes could run out. Without it they hung after 13,000 of 21,250 puts. The
ledger had to borrow, the other rank's later steps held that memory, and the put waited for its whole timeout with advice to release steps that nobody could read.
That put is now refused at once, and told to abort the later steps, as it is when its bytes do not fit.

## What stays

The ledger's rules still know nodes that lend nothing. Dozens of unit tests, and half of the simulator's seeds, fill a ledger that way in a few steps.
