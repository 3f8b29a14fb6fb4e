# A host's ranks combine their small puts

**Choice.** A blocking put of 128 to 768 KiB that has to queue is carried by a neighbour, in wide stripes and one batch. At full size that halves a typical host's packets, and takes a third off its CPU.
[A first design](#the-first-design) lost where cores are the limit. This one does not, but it can cost the gets that follow a tenth.

## What a put's packets were for

One host had 107 producers of 256 KiB, with 128 nodes and an MTU of 60,000. A packet socket in its namespace counted a step of 0.6.0. With its list's table, a put is five fragments of 68 KiB, and sends 1.34 times its bytes.

| | Packets |
|---|--:|
| Full packets of fragments; their tails | 485; 506 |
| Nodes' bare acknowledgements | 469 |
| Receipts; their bare acknowledgements | 535; 535 |
| New connections, of 7 packets each | 535 in the first step, up to as many in the second, and then none |
| Control, with a whole core; with a fifth of one | 910; 5,800 |

So a fragment costs five packets, of which one is full. Every waiting put also woke each 25 ms, to renew its seat and sort the others.

| Option | Verdict |
|---|---|
| Receipts that carry the acknowledgement | By Linux's rule, more than one full segment is acknowledged at once. And nothing follows a receipt on its connection for a step, so to delay its acknowledgement saves none. Not built |
| Six fragments that each fit a packet | 18 packets for 25, on this one MTU. Not built |
| Fewer fragments for one put | A third or a half more memory. Not built |
| **Stripes of several ranks' puts** | About 11 packets a put, an eighth of parity, and one commit for 8 to 16 |

## The design

- **The hold.** A put that has waited 50 ms, or follows one that took so long, copies its bytes to its process's berth in 64 MiB of shared memory. It keeps that berth from step to step. A label with its commit goes into the line, as [a get's order](combined-gets.md) does.
- **The load.** The put whose turn comes takes up to 4 MiB of them, and stores them from the hold, a fragment at a time. It uses the nodes of its home, as a small put would.
- **Nothing in the hold is trusted.** An owner makes its checksums before the copy, and its put starts at a block. So the carrier can work out the digest that the stripes must have, and commits nothing else. That takes no further pass over the bytes.
- **The same ranks carry,** since they have the connections. They go first among their step's puts, and are taken last.
- **Only four such puts work at once,** and two if they have never carried, so that the others gather.
- **Only good news.** After any trouble each put goes alone, and has its errors there. A batch in which a put lacks its layout adds nothing, or that put's bytes would take room twice.
- **Waiters doze.** A small put that is far from its turn renews its seat each 100 ms. One rider of a load watches the carrier each 40 ms, and the others each 100.
- **A rank that only waits for a core keeps its claim,** for up to 1 s.

Started and early puts go alone, since a carrier would take its model's core for others. So do puts to nodes on the same host, and those that are short of room or have under 5 s left.

## Figures

[At full size](stall-at-full-size.md), in one run of each, the median host's put took these. The last row lacks the mend under [wrong guesses](#wrong-guesses) for slow hosts.

| | Time, s | Packets | CPU, s | Stalls, s |
|---|--:|--:|--:|---|
| 0.6.0 | 1.27 | 5,900 | 0.87 | 5.2, 4.4, 6.1, 3.3, 2.6 |
| With the other changes of 0.7.0 | 0.92 | 3,500 | 0.62 | 5.4, 2.8, 3.6, 4.7, 2.7 |
| Also combined | 0.70 | 1,720 | 0.42 | 4.6, 2.3, 3.1, 3.5, 2.1 |

The bare put took 1.2 s, so **the stall's goal of 1.4 times that is missed.** One or two slow hosts set it.

`bench/hosts.sh` ran `mesh-hosts` on a quiet machine of 32 cores, with eight hosts, for 6547e291 and 5e80d83b in turn. Each figure is one run's median, in ms.

| | Stall alone | Combined | Gets alone | Combined |
|---|---|---|---|---|
| 25 Gbit/s | 110, 101, 103 | 98, 99, 97 | 171, 152, 165 | 163, 157, 159 |
| 5 Gbit/s | 115, 125, 112 | 116, 117, 110 | 167, 166, 158 | **168, 191, 182** |
| The same, with fields that pack | 106, 108, 109 | 99, 100, 103 | 443, 423, 414 | 328, 334, 336 |
| 1 Gbit/s | 370, 368, 366 | 338, 336, 342 | 298, 308, 307 | 312, 306, 318 |
| One host of 24 ranks with 512 KiB that pack, 1 Gbit/s | 73, 73, 73 | 72, 73, 73 | 68, 67, 66 | **78, 74, 73** |

In two rows the gets take a tenth longer, and so the step a twentieth. The cause was not traced.

The design was tuned on a busy machine, with a host of one core whose packets pass through [a process on that core](alternatives/hosts/tunnel.c). Times varied by half there, so these are counts for a step.

| Changes, each added to the last | Data packets | Puts carried, of 107 |
|---|--:|--:|
| Alone | 2,490 | |
| Loads, with a put offered after 25 ms | 1,780 | 69 |
| Expecting a wait, and dozing | 1,530 | 80 |
| Four at once, and claims kept | 1,500 | 80 |
| Carriers taken last, and loads by the budget | 1,460 | 85 |
| Two at once if they have never carried | 1,440 | 84 |

Dozing by itself showed no gain above that noise, in steps of 0.3 s. Riders that look seldom were not measured by themselves. About 13 puts a step still go alone, most of them before anybody waits.

## Wrong guesses

- *A busy host has a queue.* With no tunnel, its ranks wait for the core, the budget grows, and 3 of 107 were carried. With a fifth of a core, claims lapsed too. Keeping those brought 27, and the bound of four 64. Such a host still spends no less CPU than alone.
- *A lone put can claim a load's bytes, so that others gather.* Few more were held, presumably since the budget then seems scarce, and grows.
- *The host's pace can size a load.* Small loads keep the pace low. Four budgets need no history.
- *Ranks that have carried need not offer themselves.* They became too many, and the surplus went alone.
- *Every waiter may doze.* A test of large puts then missed its bound, presumably since they connect shortly before their turn.
- *After one failure a rank should keep apart for four puts.* At full size, the slowest host's riders left their carriers in the first step, and 85 of its ranks then went alone for the whole run. It looked like a bound on the load, until the same 20 processes turned out to ride in every step. A first failure now costs nothing.
  Why they left was not traced. A carrier that waits in the kernel counts as silent, and the hold's pages are new in that step.

## Tests

The staged `CombinedPuts` stop, kill and resume carriers, cancel and fence riders, lose a node and spoil the shared memory. The simulator's random plans have too few ranks to combine.
[A patch](alternatives/hosts/eager-combining.patch) forces them to. In 300 seeds with `--crowded` it made 522 loads, and no value was wrong. One seed, which made no load, failed because the patch's steps were too large for its ledger.

## The first design

It is kept as [a patch](alternatives/hosts/combined-puts.patch). It cut the stall by 5% where the link is the limit, and by 17% where packets are, but added a tenth to a fifth where cores are.

### The problem

1,024 producers put 256 KiB each of a mesh. Alone, a put is four data fragments and one of parity, and a command of its own. The stall was 1.5 times the bare step's, and the goal was 1.25.
A first trial with agents reached 1.2 only where each put waited for a fixed group. Its agents that took whoever was waiting doubled the stall, presumably because each batch was a new layout.

### The design

It follows [combined gets](combined-gets.md). A put of 128 to 768 KiB whose turn is near copies its bytes and its commit into a ring of 64 MiB. The put whose turn comes takes up to 4 MiB of its neighbours', and 70 ms of the host's pace.
It stores them in wide stripes, and commits [one batch](batches-in-the-ledger.md) in which each member names its own rank, layout and tenure. Riders are told only that they are saved. After any trouble each goes alone, and has its errors there.

The patch has seeded tests in which carriers are stopped, resumed and killed, riders are cancelled and fenced, a node is lost, and the shared memory is spoilt. No value was wrong, and the others were never 0.25 s late.
Batches of several ranks also ran on real nodes, in all the runs below, and every value was right. So naming each rank's layout does remove the first trial's doubling.

### Figures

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

### Why it loses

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

### What was tried against that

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
