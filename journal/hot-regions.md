# Many readers of one fragment

**Problem.** A small region lies in one fragment, and its node served every reader. One of several MiB lies in a put or two, and so on a dozen nodes or two, however many there are.

**Choice.** A node notices its popular reads, and turns further readers away. They ask one of up to 16 other nodes, the
same for all readers, which fetches the reply once and keeps it for a moment. After any trouble a reader goes back to the holder and insists.

| Way | Outcome |
|---|---|
| Rebuild a share of the reads from parity | Each rebuild reads as much from eight nodes. At best the time halves, for 4.5 times the traffic |
| Readers store copies on other nodes | The ledger does not count them, and the keeper drops them. All readers that come before the first copy miss, and each stores one |
| **A stand-in keeps the reply in scratch memory** | The store and the ledger know nothing of it, readers that come early wait for one fetch, and the checksums are still the holder's |
| The ranks of a host share one copy | It would cut the traffic itself, by the number of readers on a host. It needs payload in shared memory, and is the next thing to try |

Only the third was built. A stand-in keeps 1 MiB, and refuses a newcomer while its copies are in use: evicting by turns would fetch every
reply twice. So a get says how many stand-ins the cluster has room for, by its size: six for 8 MiB on 64 nodes. With fewer than three, a node
turns readers away only from a read that is most of its traffic.

In the simulator, of 600 readers of one fragment on ten nodes, no node serves a quarter, and they finish in under half the time that one link needs.
The first version spread only such a read, and over all 16 at once. On 64 two-core VMs, with the readers on 32 more, from the last put to the last release (medians of five steps, one run each):

| Region | 200 readers, ms | 2,000 readers, ms | Ratio |
|---|---|---|---|
| 256 KiB, in one fragment | 72 | 367 | 5.1 |
| 8 MiB | 284 | 3,644 | 12.8 |

The first row sent 1% more than the readers asked for with 2,000 of them, and 8% more with 200. The second sent 27% more, because
[busy nodes were taken for sick ones](sick-nodes.md#what-went-wrong).

## Several fragments, and small crowds

Now one stand-in joins for every 64 readers, which bounds their copies at 1.6% of the traffic. Giving each batch to one stand-in was too slow, since only one link
worked at a time: 75 ms for the simulator's 600 readers. So the newest two take turns.

8 MiB of a step of 64 puts of 4 MiB, from the first open to the last release (medians of five steps, one run each). These 64 machines were 1.5 to 3 times slower than the ones above,
and several of them stalled for 0.1 to 0.3 s at times.

| Readers | Several fragments are spread | ms | The busiest node's share | Extra traffic | Verdicts |
|---|---|---|---|---|---|
| 200 | No | 557 | 4.9% | 0.6% | 0 |
| 200 | From the 65th reader | 734 | 5.1% | 6.9% | 1 |
| 2,000 | From the 65th reader | 4,448 | 2.7% | 12.2% | 13 |

That is 6.1 times as long for ten times the readers, or 8.0 times the better row. The run of 2,000 without spreading failed to start, so what the spreading gains by itself is not measured.
It lost with 200, so it now begins with the 257th reader. That was not run on those machines.

The extra traffic comes from parity, not from the stand-ins. With verdicts off, 64 nodes on one busy machine sent 1.7% extra for 200 readers and 1.0% for 1,000, against 0.4% and 0.3% without
spreading, which was also quicker there. But while a holder is avoided, every reader rebuilds its fragments at eight times the bytes. Eight verdicts were for real silences. Four were for 35 to 57 ms, because the
reads were judged by the times of the run before, with 200 readers; steps are now timed by their number of ranks too. A stand-in that rebuilds once for all readers would end that cost, and is not built.

On one quiet machine of 32 cores with nine nodes, where nothing is spread, 8 MiB took 69 to 77 ms for 200 readers and 709 to 781 ms for 2,000, in three runs, with 0.3% more
traffic at most. That is 10.1 to 11.0 times as long, at 22 to 24 GB/s either way: the readers and the nodes share those cores, and the runs kept 25 of them busy, start-up included. Timing from the last put
misleads here, since the last producer may get a core only when half of the readers are done.
