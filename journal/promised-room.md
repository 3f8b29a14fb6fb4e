# Keeping a promise whose size is unknown

A step is admitted before its first put, and what it will take depends on how the ranks cut it. On ten hosts a byte takes 1.13 in a large put, 2 in one
under 128 KiB, and a put of one byte takes 512. The reservation assumed one put a rank. Steps of 78 MiB that were given 90 MiB stored 157, and the next
step took what the late rank still needed. The ledger's own records had no reservation at all.

## Options

Only the last was built. The others were rejected by arithmetic or by reading.

| Option | Why not |
|---|---|
| Reserve the worst case | It is 512 times the bytes. Even twice would cut Tidewater from five steps in memory to two |
| Refuse an overrun at the commit | Its bytes are stored by then, and the step that overruns may be the one that must finish |
| Stripe small puts more finely | It does nothing for puts under a few blocks, and multiplies the fragments |
| Scale the cost so far by the bytes that are left | A thousand scalars before a field of 1 GiB would foresee 48 GiB, evict everything and hold every other stream |
| Foresee, and take room back from later steps | Chosen |

The forecast is the lesser of two: by the bytes that are left, and by the ranks that have yet to seal. Until a rank has sealed, it is at most as much again.
Ranks run ahead only after they seal, so the forecast is good by the time that it matters. That proved too hopeful when one rank of hundreds had sealed:
see [one_ranks_puts_suspend_step](bugs/one_ranks_puts_suspend_step.md).

A step that gives its room back needs no new state. It is a step with puts and no reservation, so gateways already hold its puts, its fill timeout
already pauses, and the spill policy already sees it wait. The first in line is never held, since its need is only foreseen.

## A late rank that cuts more finely than the others

No forecast sees that coming. Keeping twice its bytes at admission would deadlock a rank that writes step 1 before step 0 in memory for just two steps.
So the gateway keeps them instead, and only from ranks that have sealed the late step. We took it that they cannot be what it waits for, but a program that
serves its ranks in turn proved otherwise: see [early_rank_held_with_room](bugs/early_rank_held_with_room.md).

This covers puts down to about 4 KiB. If only the late rank makes many smaller ones, it has the reserve for a lost host and what later steps have not yet
stored, and can still run out.

## What went wrong on the way

Stopping repair at the promised room did not save the late rank. The sum was right, 137 MiB free for 132, but repair had left it uneven, and clients
deal fragments evenly. Room is now counted as they fill it. With that, the script passed twice, and its port then failed on a loaded machine: clients
also prefer the nodes that answer soonest. So repair leaves an eighth more than is promised.

Keeping other streams' claims apart from the reserve for a lost host shut a backlog out of clusters that hold one step of each stream only with that
reserve. There, claims still share it.

Both precautions then held up work that fitted. The margin stopped repair behind steps that were only declared
([promised_margin_stops_repair](bugs/promised_margin_stops_repair.md)), and claims beside the reserve stopped a step that a reader needed
([claim_blocks_second_open_step](bugs/claim_blocks_second_open_step.md)). Now each gives way in those cases.

## What it costs

These follow from the rules, and were not measured on a cluster.

| Case | Before | Now |
|---|---|---|
| One stream, one put a rank, equal nodes | | The same |
| Steps of small puts | Admitted at 1.14 times their bytes | At what the last step took, up to 2 |
| Several streams | A backlog left the greater of the others' claims and one host's memory | It leaves their sum |
| One rank late past the fill timeout | The others went on through flash, a timeout at a time | They stop when memory is full |
| A node dies while oldest steps hold the reserve | Repair went first, and the late rank could be stuck | The late rank goes first, and protection waits |
