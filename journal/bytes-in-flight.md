# How much a client may have in flight

**Superseded** by [flow-control.md](flow-control.md): one budget for each host replaced the window and the turns.

**Choice.** A window for each rank that follows queueing delay, and nodes that call writers in turn.

## The problem

On loopback a fixed window of 8 MiB a client was fine. On 64 two-core machines, with Tidewater's ranks
on 32 four-core ones, it moved 3.97 GB/s while the rank machines sat 69% idle. One of them counted
32,416 retransmitted segments and 2,143 retransmission timeouts in five steps, and nodes sent 13% more
than was asked, because readers gave up on slow links and rebuilt from parity.

128 ranks of a machine each send their whole 4 MB at the same instant, on 1,280 connections. TCP lets
each of those start with ten packets, so its congestion control sees nothing until the queue has
overflowed, and a loss at the tail of a short burst is only found by a timeout. The step waits for the
unluckiest rank.

## First: a window that follows delay

Single runs of `tidewater.json` on those machines:

| Variant | GB/s | Timeouts on one rank machine |
|---|---|---|
| 8 MiB a rank | 3.97 | 2,143 |
| 8 ranks sharing a client's 8 MiB | 7.12 | 23 |
| 32 ranks sharing | 8.19 | 0 |
| A window for each rank that halves when requests queue for 20 ms, down to one fragment | 7.47 | about 160 |
| The same with Reno in place of BBR on the rank machines, non-blocking | 7.29 against 7.21 | 200 |

Sharing proved the cause, but ranks are separate processes, so each has to find its own share. Delay is
the signal that they have in common.

With nodes' links capped at 800 Mbit/s (10 nodes, 640 ranks), even one fragment a rank overflowed. So
the window may now fall below one request, which means a pause between requests. In a fixed 32 s,
readers got 14.5 GB with that and 9.4 GB without. Fragments of 64 KiB did not help (14.2 GB).

A node's traffic by the third of a second then showed the price of a delay signal: while producers
filled its inbound link, its outbound one ran at a fifth. Readers' requests stand in the same queue,
and 80 readers backed off as far as 640 producers did. The window's floor is therefore a share of the
transfer's size. A twelfth brought the timeouts back (7,428) and did not finish in time; a thirty-second
gave 2,118 and 0.63 GB/s, of 0.89 that the cap allows.

That reached 6.9 GB/s, 41% of bare TCP, and capped links ran at 54% of their cap.

## Where the time went

The second round used 20 two-core nodes and 20 four-core rank machines, with Tidewater's ranks and bytes
for each node, and sampled every machine's CPU, traffic and TCP counters ten times a second. Bare TCP
would carry 8.2 to 8.4 GB/s of steps there (once 6.4: the hosts are shared). Runs of one setting differ
by 10%, and now and then by far more, when one machine is slow.

- **Nodes were busy 47 to 56% of the time**, against 92% under bare TCP. Each step ended with 0.4 s in
  which one or two machines worked.
- **Equal shares meet unequal nodes.** Bare TCP moved 640 to 1,170 MB/s through each. With equal shares,
  nearly every request in flight ends up in the slowest node's queue.
- **A machine's ranks are neighbours**, so all 64 stuck to the same eleven nodes. Nine in ten real losses
  went away once their arcs were scattered.
- **Under the cap a link queues about 5 MB**, and one fragment from each of 64 ranks is 15.
- **The tunnel charges by the packet.** Bare streams averaged 45 kB a packet, counting acknowledgements,
  and requests of one fragment 20 to 26.

## Then: nodes call writers in turn

| Variant, each on top of scattered arcs but the first | GB/s | Capped: median stall in s (2.74 is the least) |
|---|---|---|
| The window alone | 2.8, 3.3, 3.6 | |
| Scattered arcs | 3.6, 3.5 | 3.8, with a fixed window |
| A client shuns the nodes that were slow for it | 4.9, 4.9, 4.2, 4.4, 4.5 | 3.9, 4.3 |
| That, and each fragment asks its node for a turn | 3.8, 4.1, 4.0 | 4.3, 5.0 |
| A stripe queues at two spare nodes, and goes to those that call first | 4.6 | 3.1, 2.9, but readers fell behind |
| That, and readers heed only the queues on the way back | 4.4, 4.7, 4.6 | 3.2, 3.1 |
| **That, with Reno in place of BBR** | 5.2, 5.1, 5.2, 4.9 | 3.2, 3.2 |

I expected plain credit to be the answer, and it made things worse. It did end the losses on the way in.
But a fragment was still bound to its node before it asked, so the overflow became a queue of over a
second at one node while the others idled. Shunning could not correct that: a client visits a node twice
a step, so its news is always old.

Choosing the node *after* the call needs no news at all. Capped links ran at 2.00 of 2.00 GB/s, and
timeouts on the rank machines fell from 10,321 a run to under 50. Uncapped, it is no faster than shunning,
since asking adds about a quarter to the packets. It won on the capped links, which are the more like a
real cluster's, and one mechanism does both jobs.

Asking costs a round trip and two messages, so a client asks only after the window has found one request
at a time too many, only for fragments of 128 KiB or more, and stops after 32 stripes that did not wait.
The price is that a run's first step meets the old overflow. A node lets at least 4 MiB be on its way, and
more while turns take under 30 ms. 8 MiB was no better uncapped (4.3, 4.9).

Full inbound links then starved readers, whose small requests stand in the same queue. A reply now carries
the node's clock. The offset is unknown, but the quickest reply has it too, so the excess is the queue on
the way back. A reader keeps a floor of 1/128 of its get. On 64 capped nodes, floors of none, 1/64 and
1/32 gave 3.89, 3.76 and 3.22 GB/s; but uncapped, readers on a slow machine fell steps behind, backing off
from a delay that its writers made.

Reno had made no difference in the first round, when losses hid everything else.

## What did not help

| Tried | GB/s |
|---|---|
| Four spare nodes | 4.4 against 4.6; on 64 nodes 10.4 against 10.6 |
| Scattering over 16 nodes in place of 64, on 64 nodes | 9.4 against 10.6 |
| `TCP_CORK` around a reply, and no quick acknowledgements | 6 to 12% fewer packets; 4.1, 4.3 against 4.7, 4.6; on 64 nodes 12.3 against 12.3 |
| A fixed receive buffer of 512 KiB | 4.8 against 5.0 |
| Not counting a grant's time in the outbound queue against its turn | 1.33, 1.36, 1.35 against 1.34, 1.34, 1.32, on capped links between network namespaces |

The variants that were more than a constant are in [alternatives/network](alternatives/network), as written.

`bare_tcp` itself was wrong on capped links: its loaders took seconds to connect, measured at different
times, and together reported 3.4 GB/s on links of 2.

## What is left

At full size, capped links went from 3.06 to 4.2 GB/s. But a mirror gained more, from 1.92 to 2.78, so the
ratio *fell*, from 1.59 to 1.51. The old ratio had flattered parity, since a mirror lost more to timeouts. 16+2
lost its lead too (3.86), so 8+1 stays the default. [The figures](figures-of-0.1.0.md#tidewater) give the
shares: most of the gap is reads, which fill the outbound links that calls and commits must cross. Turns for
replies, so that a node keeps that queue short, came next: see [pacing replies](pacing-replies.md),
which also shortened the turns, and found that packets matter less than the next paragraph supposes.

Uncapped, Sluice went from 41% of bare TCP to 46%, with twice the rank machines; on 20 nodes, from 40% to 62%.
With 64 nodes there is always a slow rank machine, whose readers fall steps behind. And a fragment costs
over a dozen packets, of which four carry its bytes. Only much longer runs of bytes on one connection would
close that gap, and a put of 3.8 MB, cut nine ways, does not have them.
