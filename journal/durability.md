# Recording that a step is on flash

**Problem.** Whether a step was on flash was inferred from its shares: `spilled == bytes` on every node. Six flags then corrected each other. Users had to compare a step's bytes on flash with its size and
parity, and two seeds of the simulator found a step that "was on flash" and had a fragment on none.

## The cause

The shares count room. When an evicted fragment is adopted in memory, it counts as spilled at once, since no memory is kept for it. And when fragments leave a node, its evicted bytes pass to whichever leaves last. A trace
of seed 5118276 shows it, for a step with one stripe of 8,448 bytes a fragment:

| Entry | Event | In the sums |
|---|---|---|
| 444 | Node 3 never wrote fragment 0, and dies. Node 6 adopts it, and its flash is full | Node 6 has one evicted fragment and one in memory |
| 518 | Node 6 dies. Its synced fragment 2 moves first | It moves as the one in memory |
| 530 | Fragment 0 moves to node 0, whose flash is full | It moves as the evicted one |
| 545 | Fragment 2 is written | Every share adds up |

In seed 5043206 a returning node takes the synced fragment back, with the same effect. On the code of that time, both seeds pass once the inference also asks that no node owes a fragment.

## The choice

[`FlashRecord`](../src/core/records/flash_record.h) has a stage for the step and a state for each node's part. Only that node's report makes a part synced. A step is `durable` when it is complete,
every part is synced on a node that serves, and the ledger on disk knows of its last move.

| Option | Verdict |
|---|---|
| Only that one further condition | It mends both seeds. But a node that had lost a copy and rebuilt it still counted as synced |
| A bit for each fragment | No. A node would report lists, and the ledger would grow by the fragment. Nodes write whole parts anyway |
| List the nodes that have synced | No. Every step of a long backlog would pay for each node, in memory that no admission has reserved |
| **List those that have not** | It is empty once a step is written. The simulator checks after each event that any other node has every fragment on its flash |
| Evict only durable steps | No. [One full device would stop all spilling](bugs/evicted_before_it_is_on_flash.md) |

A node that finds a synced copy gone now says so, with `CopyGone`. It does not use `Unspilled`, which also makes other nodes keep old copies and holds drains up.

A ledger of 0.3.0 has only the sums, so its conversion starts from those. A node whose part is wrongly called synced corrects that at its first audit.

## Pinning the seeds

`DurableTest` has one test for each way. My first four versions passed with the old inference put back: stripes of 6+1 on eight nodes leave one possible adopter. With 2+1, the old inference fails 1 and 3 of the first 4 seeds.

## On real processes

Another model ran 42 random cases on 4 to 6 nodes with devices of their own: a node was dead, paused, drained, unmounted, given a new disk or robbed of half its files, often beside a full device. At the first status with a durable
step every host lost power, and often one its disk too. Every such step was read back, as were those of five stores of earlier releases. Real processes cannot show a missing sync, which only the simulator checks.

By reading, `durable` does not look at failure domains. A step that was saved by giving a host two parts of a stripe outlasts a reboot, but not the loss of that disk. The manual says so.
