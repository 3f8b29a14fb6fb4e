# The missed goals, beside their rooflines

**Problem.** The stall on capped links met its goal, but six other figures did not, and most had no measured limit to compare with.

**Result.** One change was kept: the table of descriptors is enlarged at the start, which shortens a first step by about 25 ms. The other designs are in
[missed-goals-switches.patch](alternatives/packing/missed-goals-switches.patch). Words in capitals below name its switches.

| Figure | Goal | Roofline | Sluice | Verdict |
|---|--:|--:|--:|---|
| Packing on shared cores, uncapped, over no packing | 1.03 | 1 | 1.04 to 1.22 | Missed |
| 128 uncapped ranks, over the bare step | 1.1 | 1 | 1.27 to 1.44 | Missed |
| Nodes' core-seconds for a GB of noise | 0.35 | 0.48 to 0.56 | 0.61 to 0.71 | Missed. The goal is below this machine's roofline |
| GB/s into one node | 15 | 15.5 to 19.2, raw | 14.3 to 16.4, of fields | Met in four runs of six, with no change for it |
| First stall over the median, 4 ranks | 1.3 | 1 | 1.23 | Met |
| The same, 128 uncapped ranks | 1.3 | 1 | 1.4 to 1.7 | Missed |
| `tidewater-one-machine` over `bulk` | 65% | 71% | 42% | Missed |

## The goals of 0.6.0 for calls and bytes

The rest of this file is older. The mesh's goals are in [combined gets](combined-gets.md) and [combined puts](combined-puts.md).

| Figure | Goal | Measured | Roofline, and how it was counted | Designs tried |
|---|--:|---|---|---|
| Adds, over one call | 1.2 | [1.27](bundles.md#in-the-extension) | 1, which is the same bytes in one call | [Batches](batched-puts.md), [bundles and a lingering announcement](bundles.md#bundles), [calls in the extension](bundles.md#in-the-extension) |
| 300 blocking puts, ms | 170 | [About 470](cost-of-0.6.0.md#small-calls-against-ddf0a710) | 140 to 226, which one rank takes alone for a put's eight hops | [Six switches](bundles.md#blocking-puts). Two designs with fewer hops were not built |
| Steps a second, over Valkey's and SST's best | 2; 2 | [1.0; 0.42](bundles.md#against-valkey-and-sst) | About 2.6; 1.1, by estimate: two steps at a time, each of four rounds of the log, and each round at a lone put's 0.47 ms | [Drafts and one packed value, on 3 and 16 nodes](bundles.md#against-valkey-and-sst). None with fewer rounds was built |
| Tidewater, of the bare rate | 80% | [52%](cost-of-0.6.0.md#the-release-candidate), and [its profile](tidewater-profile.md) | 6.4 GB/s, by `bare_cycle`. With no control threads at all, Sluice would have 58% | [Larger fragments, fewer nodes and larger entries](#tidewater-one-machine), [three small savings](tidewater-profile.md#what-was-changed), [combined puts](combined-puts.md), [no packing and no outlet](turns-and-corks.md) |
| Its first stall, over its median | 2 | [1.99](cost-of-0.6.0.md#the-release-candidate) | 1 | Barely met, at the median |
| Against 0.5.0: `lockstep`'s rate; Tidewater's stall | -3%; +3% | [-5%; +5%](cost-of-0.6.0.md#the-release-candidate) | -1% for `lockstep`, with no outlet | [Shared turns and corks](turns-and-corks.md) |
| The stall with real fields, over that with noise | 0.39 | [0.405](strips.md#what-it-gains-and-costs) | 0.387 for this codec, if every fragment were packed: 84.3 MB stored for 217.9 | [Strips and bricks](strips.md#options), [when to pack](#packing-where-ranks-and-nodes-share-cores) |

## Method

Release builds ran on two virtual machines of 32 AMD EPYC cores that ran nothing else: one for rooflines and traces, and one for the designs. Each had three rounds, and lists give all three in order.
The second machine's host was busy in its first two rounds, so trust its third most. Three rounds do not resolve 5%.

[bare_cycle.cpp](trials/rooflines/bare_cycle.cpp) does only what a step cannot avoid: values, checksums, parity, TCP, and the copies into the arena and the reader.
[stalls.py](trials/rooflines/stalls.py) has one host put 772 MB of ocean fields to ten nodes over veth. It counts a stall from each rank's own start.
With 128 ranks that gave less than the link allows, presumably because Python's barrier lets them go one by one. Those figures only compare variants.

## The first step

Four ranks on 25 Gbit/s took 167 to 181 ms for their first step and 121 to 127 for later ones. The link allows 115. A trace of one first step showed a full link, but with raw bytes:

| Until, ms | 20 | 40 | 60 | 80 | 100 | 120 |
|---|--:|--:|--:|--:|--:|--:|
| MB answered, of 62 possible | 49 | 60 | 55 | 59 | 60 | 64 |
| Raw fragments, % | 98 | 100 | 91 | 26 | 10 | 0 |
| Threads that got answers | 5 | 2 | 12 | 15 | 15 | 14 |

[The earlier guess](packing.md) was new connections. But threads fell silent just as more should have begun, and `strace -T` showed calls of 19 to 23 ms that all returned descriptor 64.
Linux doubles a process's table of descriptors at 64, 128, 256 and on, and in a process with threads it waits out an RCU grace period each time. All nodes reach those numbers together.

So a node now makes room for 16,384 descriptors as it starts, and a client for 1,024 as it connects. In a traced run with 4 and then 128 ranks, such calls of over 10 ms fell from 24 to none.
It costs 128 KiB of the kernel's memory in a node and 8 KiB in a client. A program that already has threads waits once when it connects, even if it would never have needed 64.

| First stall, ms | Before (`FDS=0`) | **With room made** | Later steps, with room made |
|---|---|---|---|
| 4 ranks, 25 Gbit/s | 191, 190, 172 | 154, 151, 147 | 125, 124, 120 |
| 16 ranks, uncapped | 85, 105, 83 | 69, 71, 70 | 59, 54, 52 |
| 128 ranks, 25 Gbit/s | 224, 229, 223 | 196, 188, 195 | Not comparable |
| 128 ranks of noise, uncapped, by `sluice bench` | 78, 77, 70 | 73, 74, 75 | 46, 52, 45 |

Each of these was then tried alone, on top of that:

| Design | First stall, ms | Without it | Verdict |
|---|---|---|---|
| Look for more threads every 2 ms (`WATCH`), 4 ranks | 151, 157, 144 | 154, 151, 147 | No gain |
| Pack until the queue is known (`EAGER`), 128 ranks on 25 Gbit/s | 102, 99, 94 | 194, 193, 205 | Uncapped it lost: 102, 83, 73 against 65, 64, 65, and later steps too |
| Start from the queue that the host's other ranks have seen (`SEED`), likewise | 128, 116, 112 | 194, 193, 205 | **The one to try next.** Its cost on fast links is not measured, so it was not kept |
| No host budget (`NOSEAT`), 128 uncapped ranks of noise | 55, 48, 50 | 73, 74, 75 | Only a bound, since crowded links need the budget |

So a rank with a small put sends much of it before it knows of the queue. On a fast link, the rest of the first step's cost lies in flow control. Whether that is its first budget of 2 MiB or joining its shared memory was not separated.

## Packing where ranks and nodes share cores

The limit is not to pack. [Discounting a rank's waits for a core](two-slowdowns.md) had harmed capped links, so these designs look for a signal that sees only the link.
A trace gave these delays in ms, as the 20th, 50th and 80th percentiles of the first round, for 16 ranks:

| | Whole round trip | Less the node's wait and the body | TCP's round trip |
|---|---|---|---|
| Uncapped, raw | 0.3, 0.7, 4.8 | 0.0, 0.2, 1.6 | 0.1, 0.3, 0.7 |
| 50 Gbit/s, raw | 1.4, 4.2, 12.5 | 0.2, 0.8, 4.6 | 0.6, 0.9, 1.4 |
| 50 Gbit/s, as chosen | 0.6, 1.1, 2.4 | 0.2, 0.3, 0.6 | 0.4, 0.6, 0.9 |
| 12.5 Gbit/s, as chosen | 6.4, 8.5, 9.9 | 3.7, 4.4, 5.5 | 4.1, 4.5, 5.1 |

| Stall of 16 ranks, ms | Uncapped | 50 Gbit/s | One node, uncapped |
|---|---|---|---|
| Never packing | 48, 48, 47 | 156, 156, 155, on the first machine | 64, 50, 67 |
| **As it is** | 53, 55, 51 | 93, 123, 88 | 52, 47, 47 |
| The least of the latest delays (`LEAST=4`) | 49, 52, 49 | 100, 136, 106 | 53, 49, 48 |
| The node reports its wait (`HEAD`, `STAMP`, `LOW`) | 52, 53, 50 | 111, 124, 105 | 55, 52, 57 |
| TCP's round trip (`TCP`, `LOW`) | 53, 61, 52 | 97, 120, 94 | 53, 62, 53 |

None was kept. The best gains 2 to 4 ms uncapped, and loses 7 to 18 at 50 Gbit/s. Once packing has drained a fast link's queue, its delays look like those of busy cores.
Not built: comparing the host's rate over whole steps with and without packing, which needs no such signal but spends steps on the worse choice.

## 128 ranks on an uncapped link

The bare step had seemed [slower than Sluice](packing.md), with a plan that let four ranks send at a time. With 32 it takes 33 to 37 ms for 4 MiB a rank, and Sluice takes 42 to 52 with noise.
The ratios were 1.35, 1.42, 1.27 on one machine, and 1.35, 1.44, 1.36 on the other. That bare step makes no checksums, computes no parity and commits nothing.

Without the host's budget, Sluice took 48, 47, 47 ms against 46, 52, 45. So flow control is not the cause. The ledger's two rounds and the checksums were not timed apart.

## A node's cost for noise

Twelve ranks put 128 MiB each to ten nodes on loopback. These are core-seconds for a GB that was put, with its parity.

| The bare node | Nodes | Ranks |
|---|---|---|
| Discards the bytes | 0.15, 0.15, 0.13 | 0.41, 0.40, 0.33 |
| Copies them from the socket | 0.32, 0.31, 0.29 | 0.46, 0.44, 0.39 |
| Checks them too | 0.36, 0.35, 0.33 | 0.47, 0.44, 0.41 |
| **Streams them to the arena too, as Sluice does** | 0.56, 0.54, 0.56 | 0.57, 0.55, 0.55 |
| Receives and checks them in the arena | 0.51, 0.51, 0.51 | 0.57, 0.55, 0.56 |
| Streams, but wakes only for a whole fragment | 0.50, 0.49, 0.48 | 0.62, 0.59, 0.59 |
| Sluice, with its ledger | 0.71, 0.69, 0.68 | 0.66, 0.64, 0.67 |

So here a node reaches 0.35 only if it keeps nothing. That goal and the 0.52 before it came from twelve cores of a Xeon.

| On the second machine | Nodes |
|---|---|
| **Sluice as it is** | 0.62, 0.62, 0.61 |
| Waking only for a whole fragment (`LOWAT`) | 0.63, 0.66, 0.64 |
| Receiving in the arena (`DIRECT`) | 0.61, 0.69, 0.66 |
| The bare node | 0.52, 0.54, 0.55 |
| The bare node, checking and streaming each 4 KiB in turn | 0.49, 0.51, 0.49 |

Two designs that helped the bare node did nothing for Sluice. The last saves the bare node 4 to 11%, and was not built in Sluice.

## One whole node

A bare node of eight threads took 17.2, 19.2 and 15.5 GB/s of raw bytes from 16 ranks on loopback. Sluice's took the fields over veth in 54, 48, 47 ms on one machine and 52, 47, 47 on the other, which is 14.3 to 16.4 GB/s.
The [earlier 11.7](packing.md) came from another machine and from links.py, so this is no gain. At 0.29 core-seconds a GB the node's threads would take 27 GB/s, if the ranks had cores of their own.

## `tidewater-one-machine`

| GB/s, with noise | Bare | Sluice |
|---|---|---|
| The shape of `bulk` | 8.81, 8.95, 9.02 | 8.89, 9.04, 9.09 |
| That of Tidewater | 6.33, 6.39, 6.40 | 3.50, 3.84, 3.79 |
| With an empty round trip for each call to the ledger | 5.92, 6.22, 6.16 | |

`bulk` is at its roofline. Bare Tidewater reaches 71% of it, or 69% with the round trips, though its tiles are even and its readers take whole fragments. So 65% leaves about 6% of the machine for 64 ledgers.

In two profiles on a busy machine, the nodes' control threads took 31 and 37% of the samples, and their data threads 23 and 24%. No function of the ledger took over 1.2% in the one that was listed.
Without the control threads the rate would be 5.5 to 6.0 GB/s, so they are most of the gap.

| Design | GB/s | Without it |
|---|---|---|
| Fragments of at least 128 KiB, for fewer messages | 3.63, 3.58, 3.60 | 3.50, 3.84, 3.79 |
| 16 nodes, for a quarter of the ledgers | 3.42, 3.42, 3.41 | The same |
| Twenty times the gap between entries, for larger batches (`GAP`), over 7 steps | 3.44, 3.34, 3.70 | 3.17, 3.43, 3.68 |

None gained. I expected 16 nodes to, and do not know why they did not: each control thread then serves four times the clients. So it is not shown that applying each put on fewer nodes would reach the goal.
