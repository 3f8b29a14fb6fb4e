# A carrier takes a few nodes, and not a few gets

**Problem.** [At full size](where-the-time-goes.md) a host's get of 28 MB took 18,000 packets where 500 would do, although [its ranks combine their gets](combined-gets.md).

**Choice.** From 64 nodes on, a waiting get leaves an order for each *lane* of eight nodes, and a load is filled lane by lane. It has as many bytes as before, so a carrier that stops wastes no more.

## Where the packets came from

The slow host here has 120 producers and 24 readers of `mesh-hosts`, with runs of 2,048 cells and 30 MiB a step. `bench/hosts.sh` ran it with `HOSTS=1 NODES=128 MEMORY=64MiB MBIT=1250 MTU=60000 PACKETS_PER_S=2500`, and no cap on the nodes' links.
A packet socket on the host's switch port sorted what passed during each get.

| The median get | Before | After (the fourth row below) |
|---|--:|--:|
| Requests, and the handshakes' messages | 2,520 | 720 |
| Replies | 2,030 | 760 |
| Bare acknowledgements on data connections | 2,940 | 850 |
| SYNs, both ways | 590 | 400 |
| Pings on data connections, and their answers | 860 | Under 120 |
| Control | 1,600 | 590 |
| All | 9,700 | 3,400 |

Hardly anything had been combined. The code shows two reasons.

1. A get counted as thin under 32 KiB a put. This one takes just about that, but in four pieces on four nodes. Now under 32 KiB a node counts too.
2. A load has what the host moves in 70 ms, which is less than one get there. And any load of whole gets asks nearly every node, so it cannot be both short and cheap.

Bare acknowledgements follow the requests and replies, and control packets follow the time, so neither has a rule of its own.

## What each change gains

One run each, of six steps. The busy machine had a load of 50 to 120, so only its counts compare well.

| The slow host | Machine | Packets a get | Get, ms |
|---|---|--:|--:|
| Before | Busy | 9,700 | 2,409 |
| Lanes, and thin by nodes | Busy | 5,100 | 1,880 |
| And later pings, and no more lanes in a load than the budget has requests for (not kept) | Busy | 4,900 | 1,474 |
| Lanes, later pings, a longer standstill, and a first form of expecting company | Busy | 3,400 | 846 |
| Lanes, later pings and the standstill, expecting no company | Quiet | 4,000 | 938 |
| As kept, with pings after 40 ms | Quiet | 3,300 | 769 |

The old behaviour did not finish that machine's run in the 45 s that it was given.

- **Later pings, since [taken out](alternatives/flow/later-pings.patch).** A link is pinged after 40 ms of silence, which on a slow host is most requests. To wait as long as another node lately took spared 230 to 860 packets, and no time that was shown.
  But a node that waits for its flash is silent until it is pinged, so each such wait made the next one longer, and the patience with it. After 20 s of that, a stopped node held a simulated get for 2.6 s, where 0.2 s is allowed. The runs on this page had later pings unless they say otherwise.
- **A longer standstill.** A carrier returned its load after 250 ms without an answer, and 20 riders then each asked eight nodes. One lost packet did that, in most steps. Three of the host's usual waits are now added, and the next trace had no return. It was not run alone.
- **Expecting company.** The first two or three gets of a step find nobody waiting, and each asked 90 nodes. A process whose gets were lately combined now fetches two lanes, then four, then the rest, and others join meanwhile. Such a get takes up to three more round trips if nobody comes.
  My guess that the budget would show when to hold back was wrong: large replies let it grow to 3 to 8 MiB.

## Faster hosts

`bench/hosts.sh` on a quiet machine of 32 cores, with one build and switches. Each figure is one run's median. Every run verified.

| Hosts, nodes | Lanes | Get before, ms | With lanes | Bare | Thousands of packets a step, with the puts' |
|---|--:|---|---|--:|---|
| 2, 64, with 45,000 packets a second | 8 | 380, 370, 378 | 308, 300 | 218 | 148; 96 to 100 |
| 2, 32 | 4 | 288, 284 | 303, 283 | 216 | 87; 75 |
| 8, 32 | 4 | 151, 166 | 167 | 54 | 96; 78 |
| 1, 16, at 25 Gbit/s with 64 readers | 2 | 45, 45 | 53, 52 | | 16.5; 16.2 |

In the first row a host's get fell from 21,000 packets to 9,000, and the worst get from 401 to 455 ms to 323 to 331. It is 1.39 times the bare get of [an earlier series](cost-of-0.6.0.md), where the goal is 1.4. Its stall was 452 and 453 ms, against 442 to 449.

Where cores are the limit, few lanes cost more in orders and wake-ups than they save. So a cluster of under 64 nodes has one lane, as before.

**On 64 nodes, lanes still cost a host of 25 Gbit/s a fifth to a half of its get.** These runs alternated on a quiet machine, with the workload above and 1 MiB for each reader. Each figure is one run's median, and every run verified.

| Hosts, Gbit/s, readers | Get with one lane, ms | With eight | Worst get with one, ms | With eight | Segments sent again in a step |
|---|---|---|---|---|---|
| 1, 25, 32 | 22, 21, 21 | 24, 25, 27 | 40 to 55 | 53 to 172 | 180; 300 |
| 1, 25, 64 | 40, 40, 41 | 63, 61, 53 | 64 to 79 | 133 to 174 | 330; 670 |
| 1, 100, 64 | 36, 35, 36 | 33, 33, 33 | 56 to 67 | 51 to 69 | 170; 230 |
| 2, 5, 256 | 287, 299, 298 | 286, 278, 291 | 323 to 392 | 298 to 302 | 3,900; 2,600 |

Stalls were no longer with lanes, and first steps' gets were shorter. The same load gains at 100 Gbit/s, so cores are not the cause. A guess is that the larger replies overflow the switch's 2 MB.
Lanes still depend only on the number of nodes. A rule by the host's measured pace was not built.

In that series the capped row's get took 297, 291 and 296 ms with pings after 40 ms, and 293, 293 and 304 with later ones.

[To discard a survey of the pace that lasts over twice its time](alternatives/flow/surveys-and-repair.patch) gave the first row 357 ms before and 292 with lanes, in one run each. A put beside readers behind an uplink then took 246 ms against 234. That is too little evidence for either, so it was not kept.

## Fast hosts again

For 0.7.0, one host of 25 Gbit/s with 64 readers ran on quiet machines, with [switches](alternatives/flow/passing-reads-and-lanes-switches.patch). Each figure is one run's median of 12 steps, and every run verified.

| | Get, ms | Thousands of packets a step | Segments sent again |
|---|---|--:|--:|
| One lane | 42, 44, 44 | 27 | 260 to 300 |
| **Eight** | 43, 49, 49 | 17 | 510 to 640 |
| With bundles of at most 256 KiB, in place of 1 MiB | 41, 41, 40 | 18 | 440 to 570 |
| Of 128 KiB | 45, 41, 41 | 19 | 430 to 450 |
| 256 KiB only for loads of lanes, on a later commit and another machine | 53, 63, 43 | 17 | 560 to 660 |

In the first series the loss was 11%, where it had been 50%, and smaller bundles seemed to cure it. The last row does not bear that out, so they were not kept. It had no run of the others beside it.
Runs and their worst gets lie about 20 ms apart, which is the least timeout for a lost packet. So the likely cause is still loss at the switch, which lanes double and bundles hardly change.
One lane for a host that moves over 800 MB/s would end it. That was not built: the host's ranks must agree on it, and it would give up the gain at 100 Gbit/s.

## Attacks on real processes

Up to 12 reader processes with 15 to 160 threads in all read columns, strides and index lists through a link of 60 to 600 Mbit/s, from 63 to 129 nodes, and compared every value. Steps were raw or packed, with one parity or two.
Carriers were stopped 724 times and killed 143 times, just after they had taken a load. In all runs but one, nodes were also killed, stopped, added and drained, in one of them across the limit of 64, and steps were released, aborted and rewound under the gets.
Some gets had timeouts of 2 to 200 ms or were interrupted, and their memory was then watched.

- None of 30,600 gets was wrong, no memory was touched late, and every process still read at the end. 167,000 shares were carried, and 2,100 stranded.
- In the run with no other fault, the usual get took 95 ms. The slowest that met any of 25 struck carriers took 253 ms in all.
- One run's readers had ThreadSanitizer (813 shares carried), and another's had AddressSanitizer in `transfer`, `io` and `geometry` (2,185). Neither reported anything. ThreadSanitizer cannot see races between processes.
- The history check kept every promise on 64 nodes, with `--faults losses partitions --streams carried`: 13 faults and 9 struck carriers.
- One more run, on 128 nodes at a load of about 200, was cut off 150 s after its start, with no result. Three repeats ended. In them the driver took 12 s to open 128 writers in turn, and over 26 s for one step, which is the likely cause.

Reading found the fault of the later pings, above. Leases never depended on those, which went on data connections.

## What stands in the way

- **The slow host.** Its link allows 201 ms, in about 530 packets each way. It takes four times that. Replies are now a fifth of the packets, and new connections with their handshakes about a third: a rank carries its own lane first, but presumably often finds it taken.
- **The capped stall** is 1.8 times the bare one. A host's 512 puts send 6,200 packets of fragments, and 6,900 small ones that the cap charges as much: 2,700 acknowledge the nodes' replies, and 4,200 are control. Only [combined puts](combined-puts.md) would spare those.
- **Eight hosts** share 32 cores with the nodes, and a fifth fewer packets did not move their get. Each rank still plans for itself.
- With `MBIT=1000 PACKETS_PER_S=9000`, 640 ranks a host still [did not finish](jammed-hosts.md) four steps in 100 s, on the busy machine.
- 4,096 producers and 512 readers on 32 hosts and 64 nodes, with steps of 64 MiB, did not finish four steps in 110 s. They ran at idle priority on the busy machine, whose load reached 2,400, so that shows no hang and rules none out.
