# Many readers of one fragment

**Problem.** Striping spreads a region of several MiB over many nodes. A smaller one lies in one fragment, and its node served every reader.

**Choice.** The node notices that one read makes up most of its traffic, and turns further readers away. They ask one of 16 other nodes, the
same for all readers, which fetches the reply once and keeps it for a moment. After any trouble a reader goes back to the holder and insists.

| Way | Outcome |
|---|---|
| Rebuild a share of the reads from parity | Each rebuild reads as much from eight nodes. At best the time halves, for 4.5 times the traffic |
| Readers store copies on other nodes | The ledger does not count them, and the keeper drops them. All readers that come before the first copy miss, and each stores one |
| **A stand-in keeps the reply in scratch memory** | The store and the ledger know nothing of it, readers that come early wait for one fetch, and the checksums are still the holder's |
| The ranks of a host share one copy | It would cut the traffic itself, by the number of readers on a host. It needs payload in shared memory, and is the next thing to try |

Only the third was built. A stand-in keeps 1 MiB, and refuses a newcomer while its copies are in use: evicting by turns would fetch every
reply twice. For the same reason a node with several popular fragments turns nobody away.

In the simulator, of 600 readers of one fragment on ten nodes, no node serves a quarter, and they finish in under half the time that one link needs.
On 64 two-core VMs, with the readers on 32 more, from the last put to the last release (medians of five steps, one run each):

| Region | 200 readers, ms | 2,000 readers, ms | Ratio |
|---|---|---|---|
| 256 KiB, in one fragment | 72 | 367 | 5.1 |
| 8 MiB | 284 | 3,644 | 12.8 |

The first row sent 1% more than the readers asked for, with 2,000 of them. The second sent 27% more, because
[busy nodes were taken for sick ones](sick-nodes.md#what-went-wrong).

On one quiet machine of 32 cores with nine nodes, 8 MiB took 107 to 114 ms for 200 readers and 1,130 to 1,229 ms for 2,000, in three runs, with 0.3% more
traffic at most. That is 10.1 to 11.3 times as long, so still a little worse than linear. The readers and the nodes share those cores.
