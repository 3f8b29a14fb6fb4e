# A directory of index lists

## The problem

Each reader fetched and unpacked the [lists](index-lists.md) of every put, and the last producer checked them all. So a mesh's first step cost producers times readers. With 16,384 producers and 256 readers it took 19 s,
against 0.4 s for the third step. With 2,048 readers a run of three steps did not end in 90 s.

## The roofline

Lists arrive by producer and are wanted by cell. That is a transposition: each list must be read once and sent on once, and each reader must hear once of each run of its own cells.

Take 335 million cells, 20,480 producers, 4,096 readers and 128 nodes. The lists have 0.3 to 1 GB. Before, the readers fetched 1.4 to 4 TB of them, as much as the step itself, and the last producer sorted 2.7 GB alone.
At the roofline a node reads 3 to 8 MB and sorts at most 2.6 million runs, and a reader gets under 1 MB. These are sums, not measurements.

## Options

| Option | Verdict |
|---|---|
| A few ranges of cells for each list, in the ledger | Not built. Enough for a space-filling curve, but a scattered list meets every range. It also changes each layout's digest, so a put repeated across an upgrade would be refused |
| The last producer writes an index, as data | Not built. One client still reads everything. Later steps need that index too, so it needs a lifetime, repair and spill of its own, or a copy in each step |
| Each producer checks one band | Not built. It must wait for all other ranks' puts, and a rank that has gone checks nothing |
| Producers send slices to the bands' nodes as they put | Not built. Every first put talks to every node, and a node's death still needs a way to start from the tables |
| Each band's node reads all tables, and keeps its cells | Not built. Simple, but each node then does what one client did, and more nodes do not help |
| **Shares, then bands** | Each node reads the tables of some puts. Each then gathers one band of cells from all the others |

## The choice

The directory is soft state. It is named by the digest of the step's layouts, so it cannot be stale, and steps that are cut alike share it. Any node makes any part when it is first asked. All askers pick the same node
by the digest, and go on to the next if that one fails or hangs. So a death needs no rule of its own, nothing that is stored has changed, and the tables of earlier releases are read the same way.

- **The check** is still the last put's, and the ledger still opens no step without its word. That client now asks each band whether two lists collide. Its own put is stored but not committed, so the question says where it is. A band that finds a collision sends that one cell, and the client words the error as before.
- **A put that is too much for its step** is never stored. It asks the directory of the other puts for its own cells. Many ranks may be refused so, and they share that one directory.
- **Boxes among lists** are compared by the client, with the excerpt of the cells under them.
- **A reader** gets runs with their places in each put's list. A cut that is made of those plans gets with the old code.
- **Memory** is what the ledger leaves of its share and its loan. A share of its own would have shrunk every arena, for users with no mesh too. If a part does not fit, clients read the tables, as they also do when some are lost.
- **Thread.** Parts are made on a repair loop, and asked through the data port, so that no heartbeat waits for a sort.

## Results

All runs have 16 nodes, 16,384 producers in lockstep with the readers, and 8 levels of 2 million cells. `scatter` is the mean run of a rank's cells. At 61 a rank has about two runs, which stands in for a space-filling curve. Times are of the whole step, in ms.

On a quiet 32-core machine, release builds, medians of three. By the benchmark's default, ranks share clients, over 2,000 to each:

| Readers | Mesh | First step before | First step | Third step | First over third | First over the first in blocks |
|--:|---|--:|--:|--:|--:|--:|
| 256 | `scatter` 24 | 19,369 | 784 | 482 | 1.6 | |
| 2,048 | Blocks | | 450 | 400 | 1.1 | 1 |
| 2,048 | `scatter` 61 | | 1,122 | 988 | 1.1 | 2.5 |
| 2,048 | `scatter` 24 | Stopped after 90 s | 1,656 | 1,401 | 1.2 | 3.7 |
| 2,048 | `scatter` 1 | | 10,373 | 10,546 | 1.0 | 23 |

With 256 readers, nodes sent 615 MiB besides the data before, and 7 MiB now. The first step's puts, with the check, took 450 ms before and 280 ms now, against about 200 ms in later steps.

With `--ranks-per-client 64`, on a busy machine and at `-O1`, medians of three (of two for `scatter` 1, as a range):

| Mesh | First step | Third step | First over the first in blocks, in each run |
|---|--:|--:|---|
| Blocks | 359 | 315 | |
| `scatter` 61 | 592 | 370 | 1.6, 1.5, 1.6 |
| `scatter` 24 | 720 | 522 | 2.0, 2.9, 2.0 |
| `scatter` 1 | 2,377 to 4,208 | 1,242 to 1,786 | 6.9, 6.6 |

The goal was a first step within three times a later one, and within twice the same step in blocks. The first half is met everywhere. The second is met only by the well-numbered mesh, and only when the readers have 32 clients.

What is left is the cost of every step, not of the first. A get has one part for each put that it touches: about 18,000 parts in all for blocks, 85,000 for `scatter` 24, and nearly 2 million of 32 bytes each for `scatter` 1.
A part takes its client about 5 µs. Only moving the values to the bands too would end that, at the price of a second trip for every byte. With hundreds of arrays a part is kilobytes, so I did not try it.

`DirectoryTest` counts the bytes that nodes send, for each cell of the mesh, with 256 producers:

| Run | To make and check it | For 4 readers | For 64 readers |
|--:|--:|--:|--:|
| 512 | 1.15 | 0.11 | 0.13 |
| 16 | 1.78 | 0.77 | 1.72 |
| 1 | 7.58 | 6.80 | 9.15 |

## The cost of every step

With the benchmark's default, all 2,048 readers share one client, and that client's thread is the limit. A profile of it at `scatter` 24 had a quarter in the kernel, a quarter in the allocator, and 15% in flow control's walks over its jobs. I tried one change for each.

| Change, by itself | First step, ms | Third step, ms | Kept |
|---|--:|--:|---|
| None | 1,397 | 1,020 | |
| Fewer requests: join reads from two up, and take whichever copy of a mirror that node has | 1,133 | 753 | Yes |
| Flow control visits the small jobs that must go on waiting every 10 ms, and not at every answer | 1,316 | 901 | Yes |
| Reserve the vectors of a get's parts and layouts | 1,404 | 1,064 | No |

A reader there has about 40 parts on 16 nodes. So most nodes had fewer than the four that were joined, and each such part was a request of its own.

The next table has the first step's time in ms, and in brackets its ratio to blocks. "After" has all three changes. Both tables are medians of three runs, in release builds on a quiet machine of 32 cores.

| Mesh | One reading client, before | After | 64 ranks a client, before | After |
|---|--:|--:|--:|--:|
| Blocks | 400 | 366 | 232 | 224 |
| `scatter` 61 | 1,015 (2.5) | 791 (2.2) | 373 (1.6) | 357 (1.6) |
| `scatter` 24 | 1,397 (3.5) | 1,016 (2.8) | 400 (1.7) | 367 (1.6) |
| `scatter` 1 | 9,779 (24) | 8,664 (24) | 999 (4.3) | 1,128 (5.0) |

So the goal of 2 is missed with one reading client. With 32 it is met by all but the random mesh, as it was before, and there the changes are within the noise.

**The roofline of the random mesh.** Its 2 million parts take the one client 3.7 µs each. To stay within twice the step in blocks, a part could take 0.25 µs, which is two or three cache misses.
Its profile is flat: a part is located, copied into a job, queued, encoded and scattered, and it is out of the cache each time. No tuning of that path closes a gap of 15 times. These designs could, and none was built:

| Design | What it would leave | Its price |
|---|---|---|
| Nodes keep each reader's plan, and a get only names it | 16 requests a reader, and one shuffle in the client | 2 million parts of soft state on the nodes, and data threads that can see placements |
| Values go to the bands, as their lists do | One or two parts a reader | A second trip and a second copy for every byte |
| A client joins its ranks' gets | One part for each put | It gains nothing where each rank is a process, as under MPI |

That cost of a part is fixed, and this benchmark has one array of 8 levels. At the target's 2 TB, the same random cut gives a reader 20,000 parts of 24 KB. Apart from their bytes, those take under 0.1 s of its own core in each step of 25 s, by this sum and not by measurement.

## Wrong guesses

- I let any error but an overlap send the checker to the tables. A paused gateway then made it read all of them, in 2 of 16 rounds of the fault test. The gateway's errors now repeat the put.
- I kept at most 256 excerpts in a client, and the benchmark gives one client 2,048 readers. When later steps were slow I blamed that limit. Removing it was right, but changed nothing that I could measure. The cause was that client's one thread.
- I gave the directory only what the ledger left of its own share, which is nothing once it borrows. With 20,480 producers and 4,096 readers on 16 nodes of 512 MiB, the readers so went back to the tables, and three steps did not end in 45 s. The ledger borrows with a margin, which was 3 MiB there, and the directory needs under 1 MiB. With that margin the run takes 7 s, and 8 s on nodes of 128 MiB. These are single runs at `-O1`, on a busy machine.

## What is left

- Bands are equal stretches of the index space. A mesh that uses a small part of it loads few nodes.
- No room is reserved for a directory, and it borrows none for itself. If it does not fit, the first step costs what it did. Seven nodes of 128 MiB held one of 800,000 cells dealt at random, and not one of 2 million.
- A band is sorted in one turn of its repair loop, and rebuilds on that loop wait meanwhile.
