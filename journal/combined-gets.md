# A host's ranks combine their thin gets

## The problem

1,024 producers own a mesh in runs of 128 cells. 256 readers on two hosts each get 1 MiB of it, from about 400 puts on 32 nodes. Links of 5 Gbit/s allow
215 ms, and plain TCP takes 218. Sluice took 364 to 420 ms. With 64 nodes and 45,000 packets a second it took 4.3 times as long as plain TCP.
Each reader asked every node for a few pieces of 512 bytes. `bench/hosts.sh` runs this shape.

## The designs

A first trial put agents around the public client, on quiet machines:

| Design | Get, ms | Core-seconds of a step |
|---|---|---|
| Each reader alone | 420, 364, 415 | 10.5 |
| Larger gathers on nodes | 338, 326, 316 | 9.4 |
| A shuffle on the nodes | 362, 376, 362 | 8.6 |
| One agent's connections, with each get apart | 665, 753, 698 | 7.2 |
| Four agents that merge the boxes of whoever waits | 272, 257, 281 | 4.8 |

From 2 MiB a producer, agents gained nothing. With ranks that arrive over 100 ms they were worse. Reading another process's memory directly was no faster than a copy.

Those agents also opened and released for their ranks, which must keep their own identities. And four threads would cap a fast link. So what was built differs:

- **Nobody is elected.** A get that waits for the host's budget leaves an order. Whoever's turn comes takes the nearest orders. A get that need not wait does nothing new.
- **Orders are byte ranges of puts, not boxes.** Each rank locates and plans for itself, so pins, errors and index lists work as before, and a carrier needs no other
  rank's tables. The carrier joins ranges that touch. The price is that planning is not shared.
- **Shared memory is two rings that nobody frees.** A writer takes the next bytes, and a reader checks a digest on its own copy. Lending regions instead would need
  proof that a stopped carrier will never write again. The price is two more copies and two digests.
- **A load is at most 16 MiB, and 70 ms of the host's pace,** since a carrier that stops wastes it.

## What failed on the way

The seeded tests found the first three.

| First try | What happened | Now |
|---|---|---|
| A rank that is carried keeps its place in the queue | Riders are chosen by their bytes, so that place may be last. They were up to 570 ms late | It leaves the queue, and returns at its head |
| The host's pace is its budget over the queue that it aims for | Requests on new connections do not move the budget, which stayed at 170 ms of a slow link | The board counts the bytes answered |
| A ticket believes its slot | A late write of "waiting" left a get waiting for ever | A ticket never waits again once it was taken |
| Stranded ranks each go alone | Not measured: where packets are scarce, that takes four times as long as the load did | The first takes the others over, once |
| Any gets that share a put combine | Blocks gained nothing (264 to 276 ms, against 269 to 360), and hot fragments no longer met their stand-ins | Only gets with under 32 KiB a put |

## What it gained

Three rounds on a virtual machine of 32 cores, with the first trial's driver, before the budget heeded loss. A get includes the open and the release. Each figure is the median of a run's steps.

| Get, ms | Alone | Combined | And 2,048 reads looked ahead, not 512 | Plain TCP |
|---|---|---|---|---|
| 5 Gbit/s | 337, 411, 465 | 687, 362, 431 | 301, 747, 277 | 218 |
| 45,000 packets a second | 922, 1,046, 1,003 | 458, 459, 1,189 | 398, 395, 454 | 220 |
| 25 Gbit/s, 64 readers, 16 nodes | 34, 31, 34 | 39, 37, 37 | | |

Some combined runs were far slower than the rest, and none of those alone. The cause was not found. A guess is that larger replies lose whole windows at the switch, which dropped thousands of segments a step.
Loads of 300 ms gained nothing (428 to 479 ms with capped packets).

With a budget that heeds loss, the host of that machine was so busy that only counts can be trusted. These are from the runs that it disturbed least:

| | Thousands of packets | Core-seconds of the nodes' data threads | Get, ms |
|---|---|---|---|
| 5 Gbit/s, alone | 86, 94 | 4.9, 3.4 | 342, 285 |
| Looking further ahead | 73, 81 | 4.7, 3.2 | 376, 297 |
| And combined | 42, 45 | 1.5, 1.1 | 331, 297 |
| Capped packets, alone and looking further ahead | 127, 121 | 4.6, 6.1 | 529, 625 |
| And combined | 69, 66 | 1.5, 2.0 | 345, 393 |

Loads had eight or nine gets. One first step still took 1,029 ms.

`bench/hosts.sh` ran once for each row on a busy machine. "After" has the budget that heeds loss, too.

| | Get, ms | The links allow | Thousands of packets a step, with the puts' |
|---|---|---|---|
| 1 Gbit/s, before | 1,575 | 1,074 | 209 |
| After | 1,113 | 1,074 | 133 |
| After, at 5 Gbit/s and 45,000 packets a second | 319 | 215 | 146 |

At 1 Gbit/s and 9,000 packets a second, neither build finished four steps in a minute. A second run of the new one stopped before any get: with 640 ranks on a host, no step had been put after 30 s.

A carrier was also made to sleep for 600 ms just before it would have answered, which wastes the most. In 18 steps its riders were served 102 to 269 ms later, with a median of 147.
One was over the aim of 250. In the simulator all are under it, but not on a slow link whose budget has yet to adapt, where any new get takes 300 ms.

### Looking for the slow runs

`bench/hosts.sh` ran three times for each cell on a quiet machine, with the budget that heeds loss, and with a note of each load, standstill and stranding. Each figure is the median of a run's steps after the first.

| Get, ms | Alone | Combined | First step, alone | First step, combined |
|---|---|---|---|---|
| 5 Gbit/s | 271, 272, 293 | 288, 282, 286 | 566 to 598 | 371 to 420 |
| 45,000 packets a second | 433, 552, 425 | 339, 326, 307 | 752 to 805 | 432 to 466 |
| 5 Gbit/s, on 8 of the 32 cores | 492, 589, 639 | 474, 682, 528 | 1,055 to 1,436 | 744 to 1,111 |

So where packets are not scarce, only the first step gains. The slow runs did not come back: with all cores, no combined step of 72 took over 466 ms, and no load stood still or was stranded.
(24 of those steps allowed a standstill of 5 s, to no effect.) On 8 cores about ten gets a run were stranded, and loads took up to 470 ms, but gets alone were as slow. The cause of the earlier runs is still unknown.

## What stands in the way

From 64 nodes on, loads have since been [filled by lanes](lanes.md).

The goals were 1.3 times plain TCP, and 1.4 with capped packets. It is at about 1.4 and 1.6 to 1.8, and about 13% slower than before where a whole step takes 30 ms.

- Plain TCP needs 15,000 packets, and this 66,000. Each rank still opens, locates and releases for itself, and is sent some 400 placements. The nodes' control threads now
  spend more than their data threads. A plan that the host shares is the next step.
- Any rank may carry, so in time all connect to every node. Preferring ranks that have connections would keep those few and warm.
- On a fast link the copies cost more than the requests that they save. Gets that would all be through in a few round trips should go alone.

[Combining puts too](combined-puts.md) was built, and did not win. That page also tries a wait before a get is offered.

## Attacks on real processes

Twelve processes of six threads read columns, strides and index lists of boxes, meshes and drafts through a link of 100 Mbit/s, and compared every value. Some process was
stopped every 40 ms, for 10 ms to 1.3 s, or killed. Steps were rewound and freed, one process forked, and a seventh of the gets had timeouts of 2 to 150 ms, after which their memory was watched.
Further runs added packing with a silent and a lost node, a second cluster with the same streams, another user, separate, full and read-only `/dev/shm`, separate IPC namespaces, and a `shmmax` of 8 MiB.
None of about 11,000 gets was wrong, no memory was touched late, and no shared memory was left behind.
The sanitizers reported nothing for 32 ranks that combined their gets.

Reading found one bug, which the simulator confirmed. To carry or be carried counted as moving, so gets that failed at every try for want of nodes never reached the default timeout
while the sound nodes' bytes kept loads going. A client whose gets only fail now combines none.
