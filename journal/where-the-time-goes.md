# Where the time goes

## The question

A step of 20,480 + 4,096 ranks on a mesh, each with a client of its own, took 4 to 9 times the bare step [between machines](full-size.md). Which machines are the limit, what do the ranks wait for, and who is last?
One machine has not the cores for 24,576 processes. The same 224 machines as then should answer it.

## Method

32 staging machines of 4 cores ran four nodes each, and 192 hosts of one core ran 128 ranks each. All were virtual, with AMD EPYC cores, and their network is a tunnel that runs on those cores, with a round trip of 2 ms.
So a packet costs far more here than on a real card, and the target's hosts have a core for each rank. This is the full number of ranks, but not the target's bytes: a step is 5.4 GB of noise, and a rank puts 256 KiB.

The workload is `mesh-20480.json` without its backlog, with `lockstep` and `--ranks-per-client 1`. [The benchmarks' reference](../bench/README.md#where-the-time-goes) has the tools. Each column is one run, without its first step. The machines' clocks agree to some tens of milliseconds.

**The limit** is what the bare step needs on the same machines. Its put took 1.05, 1.09 and 1.32 s in requests of 64 KiB, for 6.0 GB with parity. Its get took 3.4 to 5.8 s, which shows a bad plan and no limit: an earlier run had 1.4 to 1.8.
So I count the get at the put's rate, 1.0 s, and the step at 2.1 s.

## Before batches and combined gets

| | Runs of 2,048 cells, 4 steps | Runs of 128 cells, 2 steps |
|---|---|---|
| Whole step, s, where the limit is 2.1 | 22.3, 16.6, 18.9, 14.8 | 44.4, 47.7 |
| **Put:** half of the hosts were done after, s | 1.9, 1.9, 2.1, 2.3 | 2.2, 1.9 |
| 90% of them | 2.3, 2.4, 2.6, 2.7 | 3.5, 2.5 |
| The last | 3.7, 6.4, 7.1, 6.6 | 6.8, 17.6 |
| One put: the median; the slowest 1%, s | 1.3; 3.5 | 1.2; 5.5 |
| Its time went to room; the host's queue; the nodes; the commit | 7%; 31%; 27%; 22% | 4%; 30%; 39%; 12% |
| Rank hosts, up to the 90%: in programs; in the kernel; stolen by the hypervisor; idle | 22%; 42%; 20%; 15% | 22%; 45%; 21%; 11% |
| Staging machines, likewise | 12%; 36%; 17%; 35% | 11%; 34%; 17%; 38% |
| **Get:** half of the hosts were done after, s | 12.0, 7.0, 6.4, 6.9 | 24.3, 14.0 |
| 90% of them | 14.6, 7.6, 8.1, 7.7 | 28.2, 19.7 |
| The last | 18.6, 10.2, 11.8, 8.3 | 37.6, 30.2 |
| One get: the median; the slowest 1%, s | 4.4; 12.5 | 10.3; 29.9 |
| Its time went to the plan; the host's queue; the nodes | 1%; 25%; 74% | 1%; 33%; 66% |
| Rank hosts, up to the 90%, as above | 23%; 37%; 15%; 24% | 25%; 38%; 18%; 19% |
| Staging machines, likewise | 8%; 30%; 16%; 45% | 9%; 30%; 16%; 44% |

Sending is the kernel's share and the tunnel's, whose process took 13% to 18% of all cores, within the shares above. No machine spent over 2% of the time on its disk. The rest of a put's time passed outside its spans, presumably in waits for the host's one core.

### The machines were busy, with packets

A host's time follows the CPU time that it used (r = 0.96 for puts, and 0.86 for gets) and hardly what was stolen from it (0.40 and 0.01). In step 3 of the first column:

| The median host | Packets | CPU, s | Bytes | Bytes a packet |
|---|--:|--:|--:|--:|
| Put | 12,800 | 1.3 | 37 MB | 2,900 |
| Get | 33,400 | 4.2 | 28 MB | 840 |

That is about 0.1 ms for each packet, whatever it holds, and a packet may hold 60,000 bytes. The links were nearly empty: a host received 5 MB/s. **So the thing to cut is packets, and not bytes or waits.**

### Why the last were last

They were the same few hosts in most steps, and they began on time. Each had the same work as the others, was never idle, and had a quarter of its time stolen, as did a typical host. But it moved only 3,000 to 3,600 packets a second, where a typical one moved 5,300.
So they are slower machines, by about 1.6. That alone does not make them 3 to 8 times as late. They also moved more packets for the same bytes: the slowest had 22,500 in that step, and about 53,000 in the step of 17.6 s.

A third run, with 22 s of compute in each step, shows where those come from. These are one host and one staging machine, while no rank is in a put or get:

| | Connections | Packets a second | Share of one core |
|---|--:|--:|--:|
| A host, before its first step | 140 | 900 | 21% |
| The same after it, while keepalives are due | 2,600 | 3,100 | 31% |
| A staging machine before the ranks come | | 1,300 to 2,500 | 40% |
| With idle ranks | 1,000 | 8,000 | 97% |
| After a step, while keepalives are due | 17,400 | 26,000 | 123% |

Idle ranks thus take a third of what a slow host can move, and with keepalives all of it. A waiting rank also pings its gateway more often, so delay presumably makes more packets, and those more delay. I did not trace that.
I had expected the tail to come from flow control or from stolen time, and it came from neither.

### What follows

1. Gets are two thirds of the step. A host's readers should share connections and requests.
2. The tail is a slow host that is kept busy by what its ranks send when they have nothing to say: pings, and keepalives on thousands of connections. One process should speak for a host.
3. A put that is not in the tail is within twice the limit already.

## After combined gets, and puts that go first

Did combining a host's gets cut its packets, and did the tail go with the needless pings? Machines differ from one loan to the next, so both builds ran on the same new ones, in turn.
The new build is c6ac4820, and the old one is that of the first table. **The limit** here was 1.36 s: the bare put took 0.73, 0.78 and 0.79 s, and the bare get, now also in requests of 64 KiB, 0.58, 0.56 and 0.58 s.

| Runs of 2,048 cells, 4 steps, in the order run | New | Old | New again |
|---|---|---|---|
| Whole step, s | 21.6, 29.0, 11.1, 12.0 | 15.0, 13.0, 10.9, 7.8 | 6.4, 7.3, 6.0, 8.4 |
| **Put:** half of the hosts were done after, s | 2.1, 1.9, 1.4, 1.4 | 1.5, 2.0, 2.2, 1.6 | 1.7, 1.4, 1.3, 1.2 |
| 90% of them | 2.3, 2.2, 1.5, 1.4 | 1.6, 2.1, 2.3, 1.7 | 2.0, 1.7, 1.4, 1.3 |
| The last | 7.1, 11.1, 2.8, 5.6 | 3.0, 3.5, 2.7, 2.2 | 3.0, 2.4, 2.5, 2.5 |
| One put: the median; the slowest 1%, s | 1.0; 2.0 | 1.0; 1.9 | 0.8; 1.7 |
| Its time went to room; the host's queue; the nodes; the commit | 3%; 59%; 13%; 21% | 3%; 49%; 17%; 27% | 4%; 60%; 15%; 17% |
| Rank hosts, up to the 90%: programs; kernel; stolen; idle | 22%; 42%; 16%; 19% | 20%; 39%; 17%; 24% | 22%; 42%; 16%; 20% |
| Staging machines, likewise | 13%; 39%; 13%; 35% | 13%; 38%; 13%; 36% | 14%; 41%; 7%; 38% |
| The median host's packets; its CPU, s | 8,400; 1.0 | 8,900; 1.0 | 6,700; 0.8 |
| **Get:** half of the hosts were done after, s | 4.1, 7.0, 4.5, 5.1 | 9.7, 7.6, 6.1, 4.8 | 3.2, 4.2, 2.6, 5.0 |
| 90% of them | 4.9, 9.0, 5.3, 5.9 | 11.3, 8.6, 7.2, 5.2 | 3.3, 4.4, 2.9, 5.7 |
| The last | 15.1, 18.1, 8.5, 6.5 | 12.1, 9.6, 8.2, 5.8 | 3.5, 5.0, 3.7, 6.0 |
| One get: the median; the slowest 1%, s | 2.6; 7.3 | 3.4; 10.1 | 1.8; 5.3 |
| Its time went to the plan; the host's queue; the nodes | 1%; 51%; 48% | 1%; 31%; 68% | 1%; 42%; 57% |
| Rank hosts, up to the 90% | 22%; 37%; 14%; 26% | 22%; 35%; 11%; 32% | 18%; 35%; 12%; 34% |
| Staging machines, likewise | 9%; 33%; 13%; 45% | 8%; 32%; 13%; 46% | 10%; 35%; 8%; 46% |
| The median host's packets; its CPU, s | 22,700; 2.7 | 31,600; 3.9 | 16,400; 1.9 |

With runs of 128 cells, one run of each build followed its first above. The new one's steps took 9.7 and 10.6 s, with stalls of 2.6 and 2.7. The old one's took 20.5 and 17.8 s, with stalls of 3.9 and 4.4.

- **A typical host's get takes a third to a half less, and so many fewer packets.** These runs do not separate what combining gains from what the other changes do.
- **The tail is not cured, and the first new run had the worst of the three.** Two hosts were last in three of its four steps, and one staging machine had two thirds of its time stolen. One of those hosts was last in the next run too, but only by a second.
  So the machines may explain it, but three runs cannot show that the new build is blameless. It was also the first run after the machines had started.
- The best run is 4.4 to 6.2 times the limit, where the aim is 2.

### What stands in the way

Packets, still. A host's 28 MB would fit in 500 of them, and its get takes 16,000 to 23,000. The time of a typical host is about 0.2 ms for each, in every column. In the tail, with almost no bytes moving, each staging machine still handles 13,000 to 20,000 a second.

1. Every rank keeps its own control connection, pings and keepalives. A host needs one voice.
2. A carrier takes only what the host moves in 70 ms, which on these slow hosts is presumably one or two gets. How many were combined was not counted.
3. Puts are not combined at all.

## After one voice for a host

Idle ranks now share their pings, and idle links are seldom probed. Does that cut a host's packets at full size, and does the tail go with them? Only the same 224 machines can tell.

The new build is 7eb30100, which also paces replies, and the old one is ddf0a710. **The limit** on these machines was 2.3 s: the bare put took 1.24, 1.06 and 1.11 s, and the bare get 1.89, 1.19 and 1.68 s. They were slower than the last ones, and the least idle staging machine had over half of its time stolen.

| Runs of 2,048 cells, 4 steps, in the order run | New | New again | Old |
|---|---|---|---|
| Whole step, s | 14.2, 14.2, 9.8, 9.7 | 12.8, 12.9, 8.4, 9.9 | 15.4, 23.6, 17.1, 14.0 |
| **Put:** half of the hosts were done after, s | 1.9, 2.2, 1.8, 1.6 | 2.1, 2.0, 1.5, 1.5 | 1.6, 1.9, 1.3, 1.6 |
| 90% of them | 2.4, 2.7, 1.9, 1.7 | 2.4, 2.5, 1.8, 2.0 | 1.7, 2.6, 1.6, 1.9 |
| The last | 4.4, 5.7, 3.5, 3.0 | 4.3, 7.1, 3.3, 4.4 | 6.5, 5.5, 4.0, 5.2 |
| One put: the median; the slowest 1%, s | 1.1; 2.4 | 0.9; 2.6 | 0.8; 2.9 |
| Its time went to room; the host's queue; the nodes; the commit | 4%; 54%; 11%; 29% | 3%; 63%; 13%; 18% | 4%; 60%; 15%; 16% |
| Rank hosts, up to the 90%: programs; kernel; stolen; idle | 20%; 37%; 18%; 24% | 21%; 37%; 17%; 25% | 22%; 41%; 20%; 18% |
| Staging machines, likewise | 12%; 34%; 18%; 36% | 12%; 34%; 19%; 35% | 13%; 38%; 13%; 36% |
| A staging machine's packets a second, after the 90% | 6,500 | 6,500 | 18,500 |
| **Get:** half of the hosts were done after, s | 8.9, 6.4, 5.3, 5.0 | 4.6, 4.8, 4.6, 3.8 | 3.9, 5.7, 3.3, 5.4 |
| 90% of them | 9.3, 7.4, 5.9, 5.3 | 5.0, 5.5, 5.0, 4.1 | 4.2, 6.8, 3.8, 6.2 |
| The last | 9.9, 8.7, 6.4, 6.7 | 8.7, 5.9, 5.1, 5.7 | 8.9, 18.2, 13.2, 8.8 |
| One get: the median; the slowest 1%, s | 3.6; 8.9 | 2.8; 5.2 | 2.6; 7.1 |
| Its time went to the plan; the host's queue; the nodes | 1%; 40%; 59% | 1%; 51%; 48% | 1%; 55%; 44% |
| Rank hosts, up to the 90% | 21%; 32%; 16%; 31% | 21%; 33%; 15%; 31% | 21%; 37%; 19%; 23% |
| Staging machines, likewise | 8%; 28%; 17%; 47% | 9%; 30%; 20%; 40% | 10%; 34%; 16%; 40% |
| A staging machine's packets a second, after the 90% | 5,900 | 8,400 | 16,700 |

- **The gets' tail has mostly gone.** From the 90% to the last host took 0.1 to 3.6 s, where it took 2.5 to 11.5. Staging machines move a third to a half of the packets meanwhile.
- **The puts' tail has not,** and it is the stall: 1.3 to 4.6 s, against 2.4 to 4.8. The same few hosts are last with either build, and the last tenth had a third of their time stolen.
- **A typical host is no faster, and may be slower.** Its put took about a seventh longer, and in the first run its get did too. That run was again the first after the machines had started. One run of the old build cannot settle it, nor part the pings' gain from the pacing's.
- A step is 3.7 to 6.2 times the limit, where the aim is 2.

What stands in the way is a typical host's get, which still takes some 18,000 packets for 28 MB. Larger loads for a carrier have not been tried.

## After loads by lanes

Carriers now load a host's gets by lanes of nodes. Does that cut a get's packets at full size? The same 224 machines ran the new build, which is the lanes of a410b873 and a fix to the ledger's loan on top of 5415e0d4, and e1cc6f5b in turn.
**The limit** was about 2.1 s: the bare put took 1.24, 1.61 and 1.30 s, and the bare get 2.86, 3.32 and 0.85, of which I count the best. Release 0.5.0 was not run. Every value was verified.

| In the order run | New, runs of 2,048 | New, 128 | Old, 2,048 | Old, 128 | New again, 2,048 |
|---|---|---|---|---|---|
| Whole step, s | 15.1, 10.9, 7.9, 7.9 | 17.5, 19.8 | 8.6, 9.9, 8.2, 7.7 | 20.2, 12.5 | 7.2, 8.5, 6.4, 7.2 |
| **Put:** half of the hosts were done after, s | 2.3, 1.9, 2.1, 2.0 | 3.0, 3.1 | 2.3, 3.0, 2.2, 2.4 | 2.6, 2.6 | 2.3, 1.8, 1.5, 1.4 |
| 90% of them | 2.6, 2.1, 2.3, 2.1 | 3.2, 4.5 | 2.4, 3.0, 2.2, 2.4 | 3.0, 3.1 | 2.7, 2.1, 1.7, 1.6 |
| The last | 4.6, 3.4, 3.6, 2.7 | 4.5, 5.8 | 3.5, 3.2, 2.7, 2.9 | 4.6, 4.3 | 3.7, 3.2, 3.0, 2.5 |
| One put: the median; the slowest 1%, s | 0.9; 2.0 | 1.1; 3.1 | 1.1; 2.4 | 1.7; 3.1 | 1.0; 1.8 |
| Its time went to room; the host's queue; the nodes; the commit | 4%; 55%; 18%; 18% | 4%; 55%; 24%; 11% | 3%; 51%; 13%; 29% | 2%; 61%; 20%; 12% | 4%; 55%; 15%; 21% |
| Rank hosts, up to the 90%: programs; kernel; stolen; idle | 19%; 35%; 18%; 28% | 21%; 36%; 18%; 26% | 18%; 33%; 16%; 33% | 27%; 41%; 20%; 12% | 21%; 38%; 18%; 23% |
| Staging machines, likewise | 13%; 34%; 20%; 33% | 11%; 31%; 15%; 42% | 12%; 34%; 15%; 40% | 12%; 34%; 17%; 36% | 13%; 37%; 13%; 36% |
| **Get:** half of the hosts were done after, s | 8.8, 1.9, 1.5, 3.1 | 5.9, 5.4 | 4.8, 6.0, 4.4, 4.2 | 11.0, 6.5 | 1.3, 1.0, 1.5, 1.2 |
| 90% of them | 9.3, 3.5, 2.5, 3.7 | 7.3, 8.5 | 5.0, 6.3, 4.7, 4.5 | 12.7, 6.9 | 2.4, 1.9, 2.3, 2.0 |
| The last | 10.6, 7.5, 4.3, 5.2 | 13.0, 14.0 | 5.1, 6.8, 5.5, 4.8 | 15.6, 8.2 | 3.6, 5.4, 3.3, 4.6 |
| One get: the median; the slowest 1%, s | 2.0; 9.0 | 5.2; 11.8 | 2.9; 6.2 | 5.1; 12.1 | 1.1; 3.0 |
| Rank hosts, up to the 90% | 23%; 42%; 20%; 15% | 31%; 43%; 19%; 7% | 21%; 34%; 16%; 29% | 26%; 34%; 16%; 25% | 21%; 42%; 16%; 20% |
| Staging machines, likewise | 11%; 30%; 21%; 38% | 14%; 29%; 16%; 41% | 10%; 32%; 14%; 44% | 11%; 29%; 17%; 43% | 11%; 29%; 15%; 45% |
| The median of every fourth host: thousands of packets | 28, 10, 6, 14 | 24, 21 | 15, 20, 17, 15 | 36, 21 | 3.2, 2.9, 4.6, 3.3 |
| Its MB, in and out, where it needs 28 | 84, 47, 44, 61 | 76, 81 | 34, 39, 37, 36 | 51, 39 | 32, 30, 35, 34 |

- **In the last run a typical host's get is at the limit,** with a fifth of the packets. The first run was again the first after the machines had started, and gained much less.
- **The step gains only 15% even then, because the gets' tail is back:** 1.0 to 3.5 s from the 90% to the last, against 0.2 to 0.8. The last tenth began on time, were idle for 7% of it, and had 30% stolen, where a typical host had 16%. So they are slow machines that are busy.
- **With runs of 128 nothing is gained, and a host moves about twice the bytes,** as it did in the first run. Gets are marked as stranded there, so I suspect that they are fetched twice. I did not trace it.
- A step is 3.0 to 4.0 times the limit in the best run, where the goal is 1.5, and 8 to 9 times with runs of 128, where it is 2.

## The final code of 0.6.0, beside 0.5.0

The build is fb1fbc8c, on another 224 machines of the same kinds. Every value was verified, and no put was refused. Release 0.5.0 writes no timeline, so it has only its totals.

**The limit** is the bare step, which ran before and after. Its put took 1.12, 0.91, 1.26, 0.88, 1.23 and 1.13 s, and its get 1.65, 1.04, 1.40, 1.75, 0.63 and 0.96.
The medians add up to 2.3 s. The best two, which the last two sections counted, add up to 1.5 s.

| In the order run | Final, runs of 2,048 | Final, 128 | 0.5.0, 2,048 | 0.5.0, 128 | Final again, 2,048 |
|---|---|---|---|---|---|
| The first step, which the other rows leave out, s | 15.6 | 28.0 | 17.3 | 37.6 | 20.4 |
| Whole step, s | 9.2, 11.2, 7.3, 8.0 | 16.0, 20.7 | 12.9, 13.4, 9.5, 24.8 | 31.0, 30.1 | 12.5, 12.6, 7.8, 11.2 |
| Stall, s | 3.2, 4.2, 3.3, 4.0 | 3.9, 4.1 | 2.4, 3.9, 3.9, 6.4 | 3.1, 5.2 | 5.6, 3.6, 2.5, 4.6 |
| **Put:** half of the hosts were done after, s | 2.0, 2.0, 1.6, 1.6 | 1.8, 1.5 | | | 1.8, 1.5, 1.5, 2.0 |
| 90% of them | 2.1, 2.5, 1.8, 1.7 | 2.1, 2.1 | | | 2.2, 1.9, 1.7, 2.3 |
| The last | 3.4, 4.7, 3.6, 4.2 | 4.1, 4.3 | | | 6.3, 4.0, 2.6, 5.3 |
| One put: the median; the slowest 1%, s | 0.9; 2.2 | 0.9; 2.4 | | | 0.9; 2.2 |
| Its time went to room; the host's queue; the nodes; the commit | 5%; 60%; 16%; 15% | 4%; 66%; 16%; 11% | | | 7%; 55%; 17%; 12% |
| Rank hosts, up to the 90%: programs; kernel; stolen; idle | 22%; 39%; 17%; 21% | 22%; 44%; 18%; 16% | | | 26%; 38%; 18%; 18% |
| Staging machines, likewise | 14%; 37%; 17%; 32% | 15%; 37%; 15%; 34% | | | 14%; 38%; 12%; 36% |
| The last tenth of the hosts, after the 90% | 16%; 35%; 28%; 20% | 18%; 38%; 25%; 19% | | | 17%; 38%; 30%; 15% |
| **Get:** half of the hosts were done after, s | 2.6, 3.6, 0.9, 1.5 | 7.2, 11.1 | | | 3.3, 1.3, 0.9, 4.1 |
| 90% of them | 3.7, 4.4, 1.6, 2.4 | 9.7, 12.3 | | | 3.8, 2.1, 1.5, 5.3 |
| The last | 5.9, 6.7, 3.8, 3.9 | 12.0, 16.5 | | | 6.3, 8.8, 5.2, 6.1 |
| One get: the median; the slowest 1%, s | 1.6; 4.6 | 7.2; 13.2 | | | 1.5; 5.1 |
| Its time went to the plan; fetching, with the host's queue | 2%; 98% | 1%; 99% | | | 1%; 99% |
| Rank hosts, up to the 90% | 22%; 43%; 18%; 16% | 28%; 38%; 17%; 17% | | | 21%; 41%; 18%; 20% |
| Staging machines, likewise | 11%; 31%; 19%; 40% | 12%; 30%; 15%; 43% | | | 12%; 32%; 13%; 44% |
| The last tenth of the hosts, after the 90% | 19%; 42%; 27%; 12% | 30%; 38%; 22%; 9% | | | 19%; 33%; 20%; 28% |
| The median of every fourth host: thousands of packets | 14, 17, 2.1, 6.0 | 33, 34 | | | 17, 3.9, 2.3, 15 |
| Its MB, in and out, where it needs 28 | 64, 70, 29, 41 | 98, 106 | | | 71, 35, 29, 67 |

No disk was busy for over 1% of a phase.

| The median step | Final | 0.5.0 | Goal |
|---|---|---|---|
| Runs of 2,048, s | 10.2 | 13.2 | |
| Over the median bare step; over the best | 4.4; 6.8 | 5.6; 8.7 | 1.5 |
| Runs of 128, s | 18.4 | 30.6 | |
| Over the median bare step; over the best | 7.8; 12 | 13; 20 | 2 |

- **Both goals are missed.** A step takes 40% less than with 0.5.0 in runs of 128. In runs of 2,048 it takes 22% less, but the ranges overlap, and 0.5.0 ran once.
- **The stall is no shorter than 0.5.0's:** the median is 3.8 s against 3.9.
- **The last hosts are slow machines.** The same few were last in most steps, for puts and gets alike. They began their gets on time and their puts within 0.8 s, and the last tenth had 20% to 30% of their time stolen, where a typical host had 18%.

### What stands in the way

1. **Gets that move their bytes more than once.** Where a typical host moved 29 MB, its get took 0.9 s, which is the bare get's time. Where it moved 64 to 71 MB, it took 2.6 to 4.1 s, and with runs of 128 it moved 3.5 times its share or more.
   So this is not only a first run's trouble, as it seemed above. Stranded gets are still the suspect, and still not traced.
2. **The tail.** From the 90% to the last host, a put takes 0.9 to 4.1 s and a get 0.8 to 6.6. A rank's bytes must pass through its own host's one core, so that work cannot be moved, and only less work for each byte would shorten it.
