# Speed on one machine

Since then, two options that are rejected here were taken: [producers lend their pages](lending.md), and the arena is in [huge
pages](cost-per-byte.md).

**Problem.** On a quiet machine the first build was slower than ADIOS2 SST on `bulk`, and than both peers on `tiny`.

**Choice.** Nodes lend the arena's pages to the socket, and a tiny put rides in its request for room. No default changed.

The system was correct before anyone had timed it on a quiet machine. The first such run, next to the
peers, showed where it stood. Final figures are in [docs/performance.md](../docs/performance.md).

| Steps a second, one run each | Sluice | Valkey + replica | SST |
|---|--:|--:|--:|
| `bulk` | 6.1 | 3.2 | 7.0 |
| `many` | 20.1 | 12.7 | 18.6 |
| `tiny` | 128 | 206 | 167 |

Each experiment ran on a fresh 32-core EPYC virtual machine, from one build whose variants were
switched by environment variables. Every run is listed, and there are only one to three of each.
Runs of one setting differ by up to 10%, so smaller differences mean nothing. The variants are in
[alternatives/speed](alternatives/speed), as written: rough, and against the code of that hour.

## Large puts: lend the pages

In `bulk`, the kernel's four copies (into and out of a socket, twice) were 24% of all CPU samples, of
the 65% that were not idle. The node's copy for a get was the largest.

| Steps a second, no barrier | `bulk` | `many` |
|---|--:|--:|
| Copy everything | 6.0 | 21.6 |
| **Nodes lend the arena's pages (`sendfile`)** | 7.1 | 24.5 |
| That, with the arena in huge pages (`MADV_COLLAPSE`) | 7.1 | 24.5 |
| That, and producers lend too (`vmsplice`) | 7.5 | 26.7 |

Lent pages stay in the socket after the node has let go of the slot. Had the checksums been lent too,
a reused slot could hand a reader another fragment together with matching checksums. So short spans
are always copied, and a reused slot fails the reader's check.

Lending by producers gained a further 5 to 9%, and took `one-huge-rank` from 7.2 to 9.2. It was
rejected. A put that routes around a paused node returns while that node's socket still points into
the caller's array, so the node would later store whatever the model wrote there next. It also needs
a pipe for each connection, and `splice` raises SIGPIPE in someone else's process.

No gain: `TCP_CORK` around the lent span (`bulk` 7.2, 7.2 against 7.5, 7.4), 256 KiB send buffers
(`many` 25.3, 24.7 against 24.5, 24.4), a fixed window of 2 or 8 MiB, short scheduler slices for
control or data threads, and `SCHED_BATCH`. Huge pages were expected to help, and did not.

## Tiny puts: half a success

`tiny` left half the machine idle, and its profile was led by waking other processes. A put took
three round trips to three nodes.

| `tiny`, steps a second | With a barrier | Without |
|---|--:|--:|
| Begin, store, commit | 136 | 158 |
| **The put rides in its Begin; the gateway stores and commits it** | 158 | 181 |
| **That, with 8 batches in flight from each node instead of 2** | | 212, 193 |

Only Sluice's producers had met at a barrier in the capacity test. `--no-barrier` makes the job the
same as the peers'. That changes the comparison, not the product, so the comparison with the baseline
keeps the barrier. It does nothing for `bulk` or `many`.

The guess was 300 to 400 steps a second. Everything tried after that stopped near 200:

| On top of both, without a barrier | Steps a second |
|---|--:|
| 1, 2, 4 or 8 uncommitted entries at the leader | 191, 199; 212, 193; 200, 182; 207, 195 |
| The leader waits 1 ms for a fuller entry | 149, 147 |
| Messages to other nodes leave before replies to clients | 178, 176 |
| That, and at most 2 replies between polls | 184, 181 |
| Waiting readers are answered before committed writers | 209, 203, 206 |
| A gateway stores all its parcels on one pair of nodes | 198, 200, 202 |
| New clients avoid the leader | 200, 200, 213, against 178, 197, 204 |
| Control threads poll for 100 µs before they sleep | 221, 210 |
| An open does not wait for its pin (unsafe; tried only as a bound) | 227, 220 |
| 16 nodes instead of 9 | 142, 141 |

Half of a control thread's time is `sendmsg`, and the leader's thread had 1.6 times the load of the
average one. It was taken for the bottleneck, but taking its clients away gained less than the noise.
Polling gained about 7%, for a spinning core on every node. The best explanation left is the chain: a
reader's step is two rounds of the log, a locate and a read, about 16 hops in a row, each of which
wakes a thread or queues behind other replies. It is not proven: removing a round gained only 15%.
[A trace](small-steps.md) later settled it, and reversed two of these verdicts.

## Uneven shapes

- `transposed`: a node checked every block from the first byte of a thin selection to its last, so 32
  readers of columns each had nearly the whole step checksummed. Checking only the blocks touched
  took it from 6.5 to 10.5 steps a second.
- `scattered`: the clients' time goes to allocating, sorting and encoding 262,000 boxes a step. Pieces
  that come in order are no longer sorted, and two lists are reserved. That change was not timed
  alone. A `Box` is two heap vectors, which is the next thing to change.
- `one-huge-rank` is one thread that checksums, encodes and copies 92% of the step. `lockstep` is
  eight small fragments a rank and a full wait between phases. Neither was changed.

## The trade-offs

Steps a second, with a barrier, on 9 nodes, where a stripe is 7+1. Memory is arena bytes a live byte;
a look that catches puts in flight reads higher, so the lower reading is given. Defaults are bold.

| Question | Workload | Options |
|---|---|---|
| Protection | `many` | **parity** 24.5, 24.4 at 1.15x; none 26.4, 25.6 at 1.00x; mirror 20.7, 20.3 at 2.06x |
| | `bulk` | **parity** 7.5, 7.4; none 7.6, 7.1 |
| Stripe, on 19 nodes | `many` | **8+1** 22.9; 16+2 20.2 |
| Largest fragment | `bulk` | 64 KiB 6.9, 6.5; **256 KiB** 7.5, 7.4; 1 MiB 7.2, 6.8 |
| Smallest fragment | `lockstep` | 16 KiB 74 at 1.15x; **64 KiB** 75 at 1.15x; 128 KiB 72 at 1.34x; 256 KiB 65 at 2.01x |
| Data threads a node | `many` | 1: 21.7, 21.0; **2**: 24.5, 24.4; 4: 24.6, 24.3 |
| Placement | `many` | **sticky** 24.5, 24.4; scattered 25.2, 24.7 |
| | `tiny`, no barrier | **sticky** 207, 195; scattered 195, 186 |
| Waiting for a batch | `tiny`, no barrier | **never** 207, 195; 1 ms 149, 147 |

No default changed. 16+2 survives two losses for 12% of the speed, and needs 19 failure domains. On 9
nodes every client uses every node anyway, so placement matters only to readers of tiny puts.
