# The data path

Since then, a client's window has become [a budget for each host](flow-control.md), and nodes [judge each other](sick-nodes.md).

**Problem.** Moving bytes must be fast, take little of the client's memory, and go around a silent node.

**Choice.** A fragment is let go as soon as it is sent, and made again if it must be resent. Patience with a node follows how
its peers answer. A client keeps to a few nodes at a time.

`src/transfer` stores and reads puts. It has to move bytes as fast as the bare trial in
`parity.md`, in bounded client memory, while a crashed or paused node costs a fraction of a second,
once. Figures are from one 32-core EPYC machine (1 MiB of L2 a core) that other work shared. Only
large differences mean anything.

## Letting go of a fragment as soon as it is sent

A fragment may have to go again, to another node. Keeping it until the reply would cycle a put
through the whole 8 MiB window of scratch, which is eight times the L2. So the channel owns the
scratch, the pool lends the buffer that came back last, and a fragment that must go again is made
again from the caller's memory: parity by encoding its stripe once more. Reads take scratch only
when their reply starts to arrive. The version that keeps fragments was not built.

The same hook makes cancellation simple. Only destroying a channel stops it in the middle of the
caller's memory, and that would fail other transfers' requests. Instead each request can build its
frame again, and the link sends the survivors on a new connection.

A 1 GiB put and get of haloed tiles grew the heap of a process, which also held the ten stores, by
7.1 MiB.

## Kernels, on one core, in 256 KiB fragments

| | GB/s |
|---|---|
| Parity update in cache, ISA-L with weight 1 | 90 |
| The same as a compiler-vectorised XOR loop | 61 |
| Checksums in cache | 66 |
| From memory: checksums, then parity | 16.8 |
| From memory: parity, then checksums | 14.1 |
| From memory: checksums, then the XOR loop | 16.2 |

The guess was that the first parity row needs a plain XOR of its own. It does not: ISA-L's general
multiply-and-add is as fast, so one routine serves both rows and every rebuild.

Rows of a few hundred bytes were the slow case that matters, since every haloed tile has them.

| Gather, GB/s, three runs | One `memcpy` a row | Prefetching 8 KiB ahead |
|---|---|---|
| 240-byte rows, 272 apart | 8.3-10.8 | 16.5-18.3 |
| 240-byte rows, 4,000 apart | 8.3-11.0 | 10.5-18.8 |
| 1,000-byte rows, 8,000 apart | 8.9-13.1 | 18.4-21.2 |

An inline loop of 32-byte moves was slower than `memcpy` (6 against 14 GB/s on rows 4,000 apart).
Transposed views move in tiles of 16 by 16 elements, at 2 to 4 GB/s; reversed ones at 10.

## Over loopback TCP

Ten stores and their clients as threads of one process, 8+1, no ledger. Medians of 11 or 21 steps.

| Clients | Each put | Put | Get |
|---|---|---|---|
| 1 | 4 KiB | 91 µs | 83 µs |
| 1 | 1 MiB | 0.57 ms | 0.25 ms |
| 1 | 32 MiB | 12.9 ms | 5.2 ms |
| 1 | 32 MiB, 248-byte rows | 14.4 ms | 6.5 ms |
| 32 | 1 MiB | 18.1 GB/s | 16.5 GB/s |
| 32 | 32 MiB | 23.8 GB/s | 28.1 GB/s |
| 32 | 32 MiB, 248-byte rows | 22.9 GB/s | 26.4 GB/s |
| 512 | 2 MiB | 18.7 GB/s | 25.6 GB/s |

The bare trial took 11 ms for one client's 32 MiB. With 32 clients, run back to back on a busier
machine, it moved 8.0 GB/s through put and get, and this code 8.3. The trial also generates and
compares every word, which this harness does not, so read that as "the same order", no more.

The profile is nearly all kernel: `sendmsg` has 47% of the samples, and checksumming what is put 5%.

- Windows of 2, 4 and 8 MiB could not be told apart. 8 stays, for links with real latency.
- `SO_RCVLOWAT`, to wake the receiver once a fragment, gave nothing.
- Reno in place of this machine's default, BBR, took one client's put from 12-22 ms to 9-13 ms.
  With 32 clients the noise hid any difference.

## Telling silent from slow

A fixed timeout cannot work: the trials saw round trips of 577 ms on full links, and a paused node
should cost under 300 ms. So patience depends on what the other nodes are doing. One 20 ms tick
runs while requests are outstanding, and a link that has been silent for 40 ms is pinged.

| Patience | When | Without it |
|---|---|---|
| 150 ms | by default | |
| 3 times the others' longest recent lull | they were slow too, and then answered | the last of several late nodes is cut |
| 1 s | more domains are silent than parity covers | a general stall cuts every node at once |
| twice the silence that last got it cut | within 10 s | a slow node that a put needs is cut for ever |
| 4 s | the node is suspect or dead, so it is a last resort | |

A late tick counts as 20 ms, so a stalled client blames nobody. On the simulated network a paused
node costs one transfer under 200 ms, and a crashed one under 20 ms. The price of the third rule is
that two nodes paused together cost a second. With the machine's load average above 100, no put of
32 clients was narrowed by a false cut.

Logging every cut in two runs of `sluice bench bench/workloads/node-faults.json` (172 ranks, 10
nodes) showed 633, each of the paused node and each after 160 ms. Yet the worst stall around a pause
was 400 to 540 ms. Each client finds out for itself, so a reader's wait, a producer's wait and a
change of gateway may add up; the shares were not measured.

A later run had 346 ms, seven times of seven, on a fast machine and 190 on a slow one. It was the gateway: a client began with 1 s of
patience, which halved every 2 s, and the fast machine reached the pause sooner. That second is for thousands of ranks that connect at once,
so a client now keeps it only if its first answer was slow, and otherwise starts at 16 times that wait. Alternately, the stall was 346 and 347 ms before, and 234 and 232 after.

A put never sends to a suspect as a last resort. After a blip on the client's own link every node
is suspect, and the put would become a mirror, at twice the memory. It pings them instead, and plans
again 20 ms after the first answer.

Twelve bugs were planted, one at a time. The tests missed three, all in these rules, because one
rule covered for another in the cases written. Two more tests catch them.

## Sticking to few nodes, yet loading all

These pull against each other for a lone rank on a large cluster. A client uses an arc of width + 1
nodes, which moves on by one node for every 32 MiB that it writes. Up to 16 nodes the arc is the
whole ring, and so it is for a put with 4 MiB for every node. Mirrored tiny puts ignore the client's
history and go by generation, so that neighbouring ranks choose the same pair without talking.

## Known costs

- Each missing fragment is rebuilt by itself. Reading a whole stripe with one node down therefore
  moves about twice the bytes.
- A node that trickles bytes is never silent, so it is waited for.
- An attempt that restarts narrower leaves its fragments behind until the ledger drops them.
