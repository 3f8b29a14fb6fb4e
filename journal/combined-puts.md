# A host's ranks could combine their small puts, and do not

**Choice.** Puts go alone. Combining them was built, and is kept as [a patch](alternatives/hosts/combined-puts.patch). It cuts the stall by 5% where the link is the limit, and by 17% where packets are.
But it adds a tenth to a fifth where cores are the limit, and far more on a starved machine. No rule was found that tells these cases apart.

## The problem

1,024 producers put 256 KiB each of a mesh. Alone, a put is four data fragments and one of parity, and a command of its own. The stall was 1.5 times the bare step's, and the goal was 1.25.
A first trial with agents reached 1.2 only where each put waited for a fixed group. Its agents that took whoever was waiting doubled the stall, presumably because each batch was a new layout.

## The design

It follows [combined gets](combined-gets.md). A put of 128 to 768 KiB whose turn is near copies its bytes and its commit into a ring of 64 MiB. The put whose turn comes takes up to 4 MiB of its neighbours', and 70 ms of the host's pace.
It stores them in wide stripes, and commits [one batch](batches-in-the-ledger.md) in which each member names its own rank, layout and tenure. Riders are told only that they are saved. After any trouble each goes alone, and has its errors there.

The patch has seeded tests in which carriers are stopped, resumed and killed, riders are cancelled and fenced, a node is lost, and the shared memory is spoilt. No value was wrong, and the others were never 0.25 s late.
Batches of several ranks also ran on real nodes, in all the runs below, and every value was right. So naming each rank's layout does remove the first trial's doubling.

## Figures

`bench/hosts.sh` ran `mesh-hosts` on a quiet virtual machine of 32 cores, with 32 nodes and eight hosts of 128 producers. Each figure is one run's median stall in ms. *The link* is the time for the values and an eighth of parity.

| | The link | Alone | Combined | Combined if wake-ups are prompt |
|---|--:|---|---|---|
| 5 Gbit/s | 60 | 108, 126, 113 | 132, 137, 137 | 127, 113, 131 |
| And 45,000 packets a second | 60 | 123, 129, 118 | 135, 138, 135 | 146, 139, 136 |
| 1 Gbit/s | 302 | 367, 366, 369 | 354, 346, 336 | 341, 356, 360 |
| And 4,000 packets a second | | 1,359, 1,351, 1,344 | 1,117, 1,119, 1,107 | 1,158, 1,116, 1,123 |
| Two hosts and 16 nodes, on 8 cores | 242 | 439, 464, 458 | 488, 445, 466 | 500, 428, 503 |

In the last row the gets that followed also took longer, 473 to 480 ms against 366 to 385. The cause was not traced.

An earlier series had a carrier that took its memory from the heap:

| | The link | Alone | Combined |
|---|--:|---|---|
| 5 Gbit/s | 60 | 118, 108, 116 | 127, 143, 124 |
| Loads of 1.5 MiB | | | 144, 129, 122 |
| Loads of 8 MiB, and all who wait | | | 150, 135, 143 |
| 45,000 packets a second | 60 | 135, 136, 117 | 153, 139, 134 |
| 25 Gbit/s | 12 | 101, 110, 107 | 120, 125, 121 |
| Fields that pack | | 108, 100, 103 | 134, 126, 120 |
| Their gets | | 454, 424, 394 | 373, 322, 285 |
| Two hosts of 512 producers | 242 | 295, 293, 293 | 280, 279, 276 |

Combining saves 10% to 30% of a step's packets, and a tenth of the nodes' memory, since stripes are wider. With two to seven runnable threads for each core, 256 producers stalled 614, 388 and 611 ms combined, against 183, 396 and 343 alone.
The slow runs sent more packets than puts alone do. Presumably carriers lost their cores for over 80 ms, so that their riders went alone and the bytes went twice. Hosts with 128 ranks on one core are such machines.

## Why it loses

With eight hosts the stall is the same at 5 and 25 Gbit/s. So the 32 cores are the limit there, at about 3.4 core-ms for each put, and the goal of 84 ms cannot be met by saving bytes or packets. Where links are the limit, puts alone already take 1.2 times what the link needs.

A profile of 256 producers, in samples of 0.5 ms, shows what combining trades:

| | Alone | Combined |
|---|--:|--:|
| Ranks: sending | 3,756 | 2,889 |
| Ranks: page faults | 1,433 | 3,755 |
| Ranks: all | 22,900 | 25,461 |
| Nodes' data and reply threads | 12,450 | 11,233 |
| The rest of the nodes | 18,503 | 18,036 |

Each rank writes to a new part of the ring in each step, and each carrier fills a new buffer. A batch saves the control threads almost nothing, since every node still applies every member and every rank still asks for room.

## What was tried against that

| Try | Result |
|---|---|
| Huge pages for the load, fragments sent straight from it, and a read before each write to the ring, which maps 16 pages at once | The first table against the second: no gain |
| Offer a put only if a timer of 2 ms is under 1.2 ms late ([switch](alternatives/hosts/waits-before-offering.patch)) | It keeps the gains, but not reliably away from the losses. Presumably the scheduler favours threads that have slept |
| Smaller or larger loads | No gain |

Not tried: sending from the ring without a copy, a fixed place in it for each rank, and one request for room for a whole host. A machine with a core for each of 128 ranks would probably gain as the rows for 1 Gbit/s do, but none was at hand.

## Should a get wait before it offers itself?

Combining costs thin gets a little where the whole step is short. So they were made to wait 20 ms first, with the same switches. One host had 64 readers, and there were 16 nodes.

| Get, ms | Alone | Combined, as now | After 20 ms |
|---|---|---|---|
| 25 Gbit/s | 33, 33, 33 | 46, 35, 36 | 35, 33, 34 |
| 5 Gbit/s and 20,000 packets a second | 303, 296, 291 | 181, 187, 182 | 195, 197, 180 |

That saves 2 ms in the easy case, and seems to cost 10 in the hard one, so it was left out.
