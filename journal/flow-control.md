# Flow control: one budget for each host, in shared memory

**Problem.** With 4,096 producers and 64 nodes on separate machines, a blocking put held the model three to four times as
long as the same bytes need.
**Choice.** A host's ranks queue for one budget of bytes in flight, through a file in `/dev/shm`. The budget follows queueing
delay. Nodes take no part. It replaced three controllers: [the window](bytes-in-flight.md), the turns and
[the reply pacer](pacing-replies.md).
Since then, [puts go first](puts-first.md), and the budget [heeds loss](heeding-loss.md).

All figures are from `tidewater.json` on 64 two-core machines as nodes and 32 four-core machines with 128 producers and 16
readers each, unless they say otherwise. The network is a tunnel that runs on the same cores, with a round trip of 2 ms. Each
set of machines differs from the next by up to 1.5 times, and drifts by 10 to 20% within minutes, so compare within one table
only, and distrust differences under 10%. Every value was verified. Today's figures are in [performance](../docs/performance.md).

## How we knew

The old yardstick, `bare_tcp`, waited for nobody, so it could not say what a step behind a barrier must cost. `bare_step` does. It
moved one host's 548 MB in these ways (the slowest host, in s, over three steps):

| How a host sends | s |
|---|---|
| 128 ranks at once | 3.8, 4.4, 4.7 |
| 16 at a time | 1.33, 1.17, 1.24 |
| 4 at a time | 1.28, 1.33, 1.28 |
| 4 at a time, each fragment to whichever of 11 nodes is ready | 1.06, 1.09, 1.05 |
| 18 shared connections, likewise | 1.17, 1.05, 1.07 |
| The same with 1 MiB fragments | 1.19, 1.17, 1.29 |
| 2 shared connections | 5.8, 6.8, 5.9 |
| Sluice at 08ccc9f | 3.1 to 4.9 |

So the cause was how many ranks send at once. Shared connections, larger fragments and an agent on each host were not needed.
A per-rank window cannot fix it: 128 windows of one stripe each are already 300 MB, against the 10 to 20 MB that fill the path.

A crude trial (a semaphore for each host, and no reply pacer) cut the stall from 4.7 s to 1.7, and raised capacity from 2.8 GB/s to 4.6.
It also showed that the pacer starved readers whenever writers took no turns: the semaphore alone *lowered* capacity, from
1.53 to 0.76 GB/s on 16 nodes. Three controllers that each read the others' queues as congestion had to become one.

## The designs

- **A. A budget in shared memory.** Each transfer has a seat, writes only its own claim, and works its allowance out from
  everybody's. There is no lock and no token, so a killed or paused rank holds nothing: its claim lapses after 60 ms.
- **B1. Each node grants credit by host,** for each fragment: one in flight for puts, two for gets. Ranks share nothing.
- **B2. One node leases places to each host:** 8 puts and 4 gets at a time, the trial's best counts, each with a fixed 2.5 MiB.

B1 and B2 are in [alternatives/flow](alternatives/flow/credit-from-nodes.patch). One run each, in this order, on one set of machines:

| | Stall at a model's pace, ms | Last put to last release, ms | First step, ms | Capacity over 10 steps, GB/s | Rank host's CPU for 5 steps, s |
|---|---|---|---|---|---|
| The bare step | 1,052 | 1,533 | | 8.15 | |
| A | 1,086 | 1,614 | 1,842 | 5.59, and 7.05 three runs later | 31 |
| B1 | 3,468 | 1,984 | 4,372 | 3.35 | 68 |
| B2 | 1,346 | 1,793 | 2,261 | 6.75 | 34 |

B1 lost clearly. It adds three small packets to each fragment, and the tunnel charges by the packet. Worse, it bounds each
*pair* of host and node, so all 128 ranks stay half done and awake, with their fragments encoded long before they are sent.

B2 is close, and its gap is within the drift of the machines. It lost on everything else. Its counts are constants that suit
this network. To adapt them, the arbiter would need every rank's delays, which is the shared state again, a round trip away.
Each hand-over leaves a place idle for a round trip. And the arbiter's death or pause stops a host. Its one merit is that it works for
ranks that cannot share memory, as in separate containers. Under A those fall back to a budget each: see "alone" below.

A's 5.59 was the one bad run. Readers fell four steps behind while the writers kept their pace. The two budgets read the same
queue, and nothing held them level, so each is now at least three quarters of the other while both are in use. We could not tell
from that run whether the cause was this or one slow machine; `Flow.ReadersAndWriters...` covers only the gross case.

## What each part gains by itself

Another set of machines, where the bare put took 930 ms and the bare get 1,219. One run each, of five steps, in this order. The
machines slowed by about a fifth between the third row and the fifth, going by the CPU time for the same work.

| | Stall, ms | First step | Last put to end of reading |
|---|---|---|---|
| Everything, aiming at 10 ms of queue | 862 | 1,492 | 1,482 |
| A fixed budget of 8 MiB | 984 | 1,516 | 1,322 |
| Aiming at 20 ms; at 35 ms | 941; 983 | 1,506; 1,531 | 1,388; 1,422 |
| **Alone:** every rank has its own budget | **3,282** | 2,312 | 1,571 |
| No choice of ready nodes | 1,114 | 1,683 | 1,452 |
| No second sending of late fragments, and no connecting while queued | 1,042 | 1,669 | 1,410 |

Sharing is nearly the whole gain. Choosing ready nodes is worth 5 to 20%, and did not slow the reads: slow nodes get fewer
fragments, which suits readers too. A longer queue buys nothing, and costs the control messages: the last seal reached the last reader in
34 ms at 10, 59 at 20 and 162 at 35. So the aim is now 5 ms and half the path.

Two ideas for reads gained nothing, on 16 nodes or on 64, and were left out: asking ready nodes first (921 ms against 899, and 1,735 against
1,614), and bundling reads of up to 300 KiB (898; 1,809). A reader must visit the slow node in the end.

## The collapse at 20 ms

The first version passed with capped links, and then moved 20 MB/s a host with a round trip of 20 ms. Its trace showed "queues" of exactly
38 and 57 ms with the link idle. They were TCP opening its window: a rank's connections carry two fragments a step, so they are always new
or idle, and a fragment takes three or four round trips. The budget shrank, which changed nothing, so it shrank again. One large rank on
each host never showed it, since its connections stay warm.

| 16 nodes and 8 rank hosts, 20 ms; the bare put takes 1,230 ms | Stall, ms |
|---|---|
| Delay is the whole round trip | No step in 32 s |
| Up to five round trips of a body's own time are not counted | 2,095, 1,295, 1,638 |
| Nor, within that bound, the bodies ahead of it on its connection | 2,224, 1,984 and 2,012 in three runs, on slower machines where the bare put took 1,570 |

Counting only the first byte would be simpler. But a host that queues each connection separately, as `fq_codel` does, lets every first
byte through, so the budget would grow without end. The bound of five paths keeps the signal on short paths.

## Smaller things

- **Delay is taken from the kernel's arrival stamp.** With 144 processes on four cores, a rank often waits longer for a core than its answer
  did for the network. Time that a node waits for flash is subtracted for the same reason.
- **A job reserves 2 MiB beyond what it has in flight,** and leaves the rest to those behind it. So a fast link gets as many senders as it needs.
- **A crash.** One rank in 60,000 died with a segmentation fault at its first put, once ranks began to make twelve connections at once. Each
  connection looks its name up in a detached thread, and glibc's `pthread_detach` is known to race with a thread that is exiting. The thread is now
  created detached. That cause is inferred, not shown: a million detaches in a loop did not reproduce it, and there was no core file.
- **The first step** costs 1,536 handshakes a host, of about six packets each, which is half as many packets again as the step's own. A profile
  of the first step against the second puts the difference in the kernel's TCP, then page faults. Connecting without a ping, and letting TCP's third packet
  carry the greeting, gave 1,842 ms against 1,982. What is left can only be moved earlier: a writer does not know its size or its nodes until its first put.

## Beside Valkey

A primary and a replica on each of the 64 machines, `WAIT 1`, and 4,096 + 512 ranks. To be fair it got this entry's main idea too: a semaphore that lets
only some of a host's ranks move bytes. One run each, of two timed steps, on the machines of "The designs":

| Value size | Ranks at a time | GB/s | Stall, s |
|---|---|---|---|
| 930 KiB | All | 1.74 | 7.8 |
| 930 KiB | 24 | 1.86 | 7.3 |
| 930 KiB | 8 | 1.82 | 8.9 |
| 248 KiB | 8 | 2.31 | 7.4 |

On the final machines 124 KiB gave 2.45 against 2.20, so smaller values might gain a little more. The turns hardly help it. Our guess, not tested, is that
its limit is the replication stream: all of a shard's bytes cross one connection, and the bare step showed how badly this tunnel serves few connections.

## What was left

At `3b2fe20` the stall and the reads were at the floor. These were not, and [the next section](#following-them-up) follows them up:

- **The first step** takes 1.7 to 2.1 times the bare put, and at a model's pace it was a fifth slower than the release's. See "Smaller things".
- **Capacity** is 69 to 87% of the bare step, which is three steps with a rest between them, measured two minutes earlier. Sluice's checksums, gathers and
  verification share four cores with the tunnel. Nodes were also shunned 23 times in 13 minutes, mostly the same five; we did not measure with that turned off.
- **Reads from capped nodes** took 1.3 times the bare get, against 1.07 on another set of machines. We suspected the change for slow start, or second
  requests. Neither: nodes sent 1.4% more than was read, and the build that had given 1.07 took 3.18 and 3.51 s here, around today's 3.27. The
  next suspect is that choosing ready nodes fills some more than others, which a capped link then has to repay.
- **At an MTU of 1,500 and at 20 ms** the stall is 1.4 and 1.3 times the bare put, of which the heaviest host explains about 1.2.
- **The prototype was better than the release** at this scale: a stall of 1.8 s against 3.2. The window and the turns, tuned on fewer machines, had made it worse.

## Following them up

These runs had 20 nodes and 10 rank hosts. [The first step](first-step.md) and [a host that loses its cores](noisy-hosts.md) have entries of their own.

**The yardstick was too kind to itself.** It gave every host the mean share, and a step ends with its heaviest host. It now takes each host's bytes from the
workload. With rank hosts capped, that turned a stall of 1.20 times the bare put into 1.0.

**Capacity is bound by the nodes' cores, and I had blamed the rank hosts'.** It was 2.32 GB/s where the bare put and get gave 2.65. In the busy seconds of that run
a node's two cores were 8 to 12% in user code, 50 to 60% in the kernel and the tunnel, 12 to 24% stolen by the hypervisor, and 12 to 24% idle. Rank hosts
were 39 to 62% idle. So Sluice's own code on a node is about the size of the gap: checking each block on arrival, and the ledger.

**Reads from capped nodes** take as long as the fullest node needs. They took 1.05 to 1.08 times the bare get where the fullest node had 1.05 times the mean.
Choosing ready nodes causes that unevenness, and still wins overall. One run each, with the bare get at 2,580 ms:

| | Stall, ms | Last put to last release, ms |
|---|---|---|
| As it is | 3,101, 3,006 | 2,672, 2,794 |
| Readers ask the nodes with the shortest wait first | 2,992, 2,993 | 2,723, 2,697 |
| They also count their own requests to each | 3,075, 2,999 | 2,873, 2,842 |
| That, with even placement in place of ready nodes | 3,418, 3,274 | 2,914, 2,828 |
| Aiming at 15 ms of queue | 3,089, 3,052 | 2,959, 2,923 |

The earlier 1.3 did not recur on two further sets of machines.

**`scattered` on one machine** had lost 11%. No one function showed it, since it lay in memory traffic: each put of 4,096 boxes was checked, arranged and packed
anew, through records that had grown for index lists. A writer now keeps the result while its pieces repeat. With that and the round's other changes, three alternations
with the release gave 5.20, 5.11 and 4.80 GB/s against 4.04, 4.91 and 5.12, on a machine whose host was busy. I did not time that change by itself.

## The roofline

A rank host spends 6 s of CPU on a step that takes 2.7 s to put and get (the heaviest host, with 700 MB out and 490 in): 1.2 s in user code, of
which generating and verifying the values is a part, and 4.9 s in the kernel, of which the tunnel's process is 1.8. That is 1 ns a byte for Sluice and the
benchmark together, against 4 for moving it. A fragment is five packets at this MTU, and one reply. No host uses all its cores, and the bare step, which does no
work at all, is no faster, so the limit here is the tunnel. On a real network the client's own work, a gather, a checksum and a parity
pass in cache, would be the next limit: see [cost-per-byte.md](cost-per-byte.md).
