# Thousands of ranks at one host's board

## The problem

`tidewater-one-machine` has 4,096 producers on one host. It became slower in 0.5.0, with the fix for
[crowded hosts](bugs/crowded_host_chokes_its_link.md), which made a transfer wait for one of the board's 512 seats.
Switches in a trial build told two causes apart, on a quiet virtual machine of 32 cores:

| Variant | GB/s | First stall, s |
|---|---|---|
| 0.5.0 | 2.62, 2.71, 2.78 | 4.6, 4.2, 4.2 |
| A transfer with no seat goes unchecked, as in 0.4.0 | 3.07, 2.95, 3.09 | 1.2, 1.4, 1.2 |
| Those with no seat are woken in order | 2.86, 2.96, 3.16 | 3.7, 4.0, 3.4 |
| The budget is fixed at 256 MiB | 2.68, 2.65, 2.76 | 1.2, 1.2, 1.2 |
| The last two together | 3.01, 2.71, 3.04 | 1.2, 1.2, 1.1 |

Up to 3,584 ranks looked for a seat every 25 ms, which cost the rate. The budget now bound them all, and took the delays of a machine that is
busy with handshakes for a queue. That cost the first step. Going back to 0.4.0 would have let crowded hosts choke again.

## What was built

**A waiting room.** A client with no seat writes its bell down, and whoever leaves a seat rings the next. The trial did only that, and with 64 seats it halved the rate.
A call that goes to a client that has died, or has found a seat meanwhile, leaves a seat empty for good. So every 25 ms one client also calls as many as there are
empty seats, up to 64. A waiting client still looks twice a second, in case all who could call have stopped.

**No budget where there is no link.** While every node that a host has asked has answered from that same host, puts and gets have 256 MiB.
Going by the first answers alone would be wrong where ranks share a host with one node of many, since that one answers first.
Loopback may also lead into a tunnel, or be shaped. So a standing queue of 0.5 s ends the waiver for ten minutes. Repair and reads from flash keep their budgets.

## What it gained

Both together, in alternate runs of six steps on a virtual machine of 32 cores:

| | GB/s | Median stall, ms | First stall, ms | Core-seconds |
|---|---|---|---|---|
| Before | 2.73, 3.02, 3.16 | 662, 623, 574 | 4,223, 3,971, 3,788 | 394, 243, 247 |
| After | 3.02, 2.90, 3.56 | 606, 635, 525 | 1,212, 1,378, 1,155 | 213, 216, 186 |

The first stall fell from 6.4 times the median to 2.2. The rates overlap, so no gain in rate is shown. The second build also had combined gets, which these readers are too large for.
