# How much a client may have in flight

## The problem

On loopback a fixed window of 8 MiB a client was fine. On 64 two-core machines, with Tidewater's ranks
on 32 four-core ones, it moved 3.97 GB/s while the rank machines sat 69% idle. One of them counted
32,416 retransmitted segments and 2,143 retransmission timeouts in five steps, and nodes sent 13% more
than was asked, because readers gave up on slow links and rebuilt from parity.

128 ranks of a machine each send their whole 4 MB at the same instant, on 1,280 connections. TCP lets
each of those start with ten packets, so its congestion control sees nothing until the queue has
overflowed, and a loss at the tail of a short burst is only found by a timeout. The step waits for the
unluckiest rank.

## What was tried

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

## What is left

Under the cap, 8+1 gets 1.59 times a mirror's rate, of 1.78 on paper; the first trial got 1.4. I saw
three things take the difference, and did not separate their shares. Each step ends with a tail of
timeouts during which the links idle, and that tail is no shorter for the smaller step. A short run
pays to fill and drain the pipeline once, at the same cost for both. And a client sticks to ten
neighbouring nodes, so uneven tiles load the busiest node more than the mean (12% more, measured at
16+2). 16+2 spreads over nineteen, and reached 1.83 times the mirror.

Uncapped, every rank machine has an equal part of each step, so the slowest sets the pace, where bare
streams let the fast ones make up for it. Having receivers grant credit would bound the queues exactly;
it is the next thing to build.
