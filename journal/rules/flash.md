# Flash in detail

Read this if you work on spilling or repair, or need the exact rule behind something that [Flash](../../docs/flash.md)
describes.

## When slow flash is used

If flash gives a step back faster than the model makes one, steps go there as fast as it takes them. If it is slower,
puts wait for the readers instead, for [reasons that the journal gives](../eviction-debt.md). Flash of any
speed is still used in these cases:

- Puts have been held for 3 s less than their timeout, or for 60 s.
- A group of readers has never opened a step.
- A reader waits in `Open` for a step that has no room yet, or for a later one. If its own group has released the oldest
  step, the other groups first get 3 s to free that.
- A repair, or a stream's oldest step, needs the room.

Reads go before spills, which get a quarter of the device only while a put or a repair waits for them. An incomplete
step is not evicted, since it can still be completed.

## When a step is not durable

Each node evicts only what its own flash has synced, but none waits for another's full or slow device. So an evicted
step need not be durable. A durable step also stops being so while one of its nodes is down, checks its flash or writes
a lost copy again, while too few disks hold [its catalog](catalogs.md), and for a moment after a fragment moves. It is
not durable while one host has two parts of a stripe, either. No step is while so many nodes are dead that a salvage
could not do without one more disk, as with one host of three. Removing the dead ends that.

## When fragments move

A step that is on flash stays there through drains and repairs, even while it is being read. A node deletes its copy of
a fragment only once the new holder has synced one, and the ledger on disk records the move.

| The old holder | What happens to the fragment |
|---|---|
| Is draining | It moves once the new holder has written it to flash. So a drain runs at the speed of the other nodes' flash, and waits while that fails or is full |
| Is dead | It is rebuilt in memory at once, preferably by a node with flash for it, and spilled if there is room. Until then it does not count among the step's bytes on flash |
| Is dead, and is drained | It must reach flash before the drain ends, since the dead node may have the only copy there. If the new holder lacks flash, the drain is refused. `sluice remove` abandons that copy |
| Has returned, and is drained | The same holds for a copy that it could not take back |
| Returns with a new disk | It is rebuilt in memory, and counts among the step's bytes on flash once the node has written all of its part. In a large cluster it [may move](nodes.md#returning-empty), as in a drain |
| Lacks part of a step, and can read none of that step from its flash, which takes no writes | It moves as if the holder were dead, while the holder rebuilds what fits in its own memory |
| Lacks part of a step, and has had no memory for it for 8 s | It moves as in a drain, or as from a dead node if the holder has none of the step on flash |
| Was dead, or its device was, and returns | It is taken back, if its new holder has yet to write it to flash |

In the last case, the old holder's host may since have been given another part of the stripe. The fragment is then taken
back only to save the step, which is not protected until one of the two parts has moved.

## Spill files

A step counts as spilled once its files and their names are synced, and each file has been read back and compared.

A shared file is rewritten without its released steps once they are half of it, or a sixteenth while flash is full. The
old file stays until the new one is synced. Each start of a node puts a random mark in the names of its files, so no
file ever replaces another, even when folders are joined or restored.

## Checking flash

While it knows of no trouble, a node reads and checks all that it has on flash with 3% of the device, and only while
nothing else wants the device. It pauses 10 s between passes. At 3 GB/s, a pass over 1.5 TB takes 4.6 hours.
Each second it also looks whether the next 256 files are still there.

When it finds a bad copy or a missing file, or writes begin to fail, it checks everything at once, with at least half of
the device. It goes on until a whole pass finds nothing new. Bad copies are rebuilt from parity, a file whose start is
damaged is rewritten, and a deleted folder is created again. A step that is evicted meanwhile leaves memory only as its
copies are found good.

The cluster is protected again once that is done, and the rebuilt parts of spilled steps are on flash. If the node
cannot write those for 2 s, they stop counting among the step's bytes on flash, and no longer hold that up.
