# A rank host whose cores are taken from it

**Problem.** At an MTU of 1,500 two sets of machines held the model for 7 to 15 s, where the bare put took 1.7 to 3.3. An earlier set had given 1.4 times the bare put.

**Choice.** A delay shrinks the budget only as far as the least of the latest delays bears it out. That was settled [with injected pauses](#injected-pauses), since
the machines drifted too much to judge any remedy. It has not been run on such machines.

## The cause

I first blamed [the wide first window](first-step.md), which was new. Without it the stall was 9.4 and 7.0 s.

Then each host logged one answer in forty. Nine of ten hosts kept budgets of 3.5 to 5.3 MiB. The tenth, whose hypervisor took 33% of its CPU time, spent
a quarter of its requests under 1 MiB:

| Its budget, KiB | Quickest round trip, ms | This one, ms | Of that, the body's own time |
|--:|--:|--:|--:|
| 430 | 3.1 | 60 | 51 |
| 383 | 3.1 | 50 | 42 |
| 591 | 3.4 | 83 | 58 |
| 789 | 2.5 | 17 | 4 |

With two fragments in flight, that delay is no queue of its own. The host is simply not running, and at this MTU a fragment needs five round trips, each
of which can meet such a pause. The [budget](flow-control.md) takes the delay for a queue and shrinks, which changes nothing, until the allowance for small
budgets balances it at about 11 MB/s. The bare step has a fixed 11 MB in flight, and only slowed by half.

## What was tried

20 nodes and 10 rank hosts with 64 producers each, on the second set. Stalls of a first and a second step, in s, in the order run. The bare put took 1.7 s at
the start, and 3.3 and 3.1 at the end. The code is in [noisy-host.patch](alternatives/flow/noisy-host.patch).

| Variant | Runs |
|---|---|
| As it is | 2.9, 9.4; and last but one, 4.3, 2.1 |
| A body may take five *present* round trips, not five of the quickest | 3.7, 2.9; 3.5, 2.7 |
| The same, aiming at 15 ms of queue | 2.7, 8.4 |
| Aiming at 15 ms | 13.6, 10.6 |
| The budget never shrinks below 30 ms of the best recent rate | 8.2, 5.2 |
| Both remedies | 4.3, 5.8; 6.5, 6.4 |

The second row looked like the answer, until the unchanged build did as well in a quiet minute. How much the hypervisor takes changes faster than a run lasts.
A fair trial needs the pauses to be injected, with a fixed share and length. The sounder remedy is probably to shrink only while shrinking shortens the delay.

It is not only the MTU. On 64 nodes at the usual MTU, with one rank host losing 35%, the ocean's stall was 8.1 s against a bare 2.8, and Tidewater's
was [longer than the release's](figures-of-0.2.0.md#and-on-busy-machines). With that host replaced the ocean took 1.9 s against 1.6. I have no trace of the budget from those runs.

## Injected pauses

In the simulator, one host's 64 ranks put 4 MiB each on a link of 400 MiB/s, with a round trip of 3 ms. Windows of 32 or 64 KiB stand for cold connections. Each figure is one run's time over what the
link allows while the host runs. The variants are in [injected-pauses.patch](alternatives/flow/injected-pauses.patch).

My first two injections showed nothing wrong. Stopping the ranks for a third or half of the time, 4 to 30 ms at once, cost at most 1.04, since the kernel's stamps leave that out. Stopping the host's link cost 1.01 to 1.11 for
a third, and up to 1.27 for half: between two pauses the budget grows back. What starves a host is a delay that each packet draws by itself, as when its cores are stopped one at a time.
Up to 5 ms a packet cost 1.17. The table has up to 15 ms. Its last column is the price, on a quiet host: the worst of four puts of 512 KiB beside a bulk step.

| The budget goes by | 32 KiB | 64 KiB | Small put, ms |
|---|--:|--:|--:|
| Each request's delay, as it did | 5.86 | 4.84 | 46 |
| That, where a body may take five present round trips | 6.00 | | 57 |
| The least of the latest 16 delays | 1.60 | 1.45 | 64 |
| The same, but growing only on a short delay | 1.99 | 1.61 | 70 |
| The delay, less twice its usual fall from one request to the next | 1.72 | 1.50 | 109 |
| The least, only while the host moves under 3/4 of its best rate | 2.82 | 2.77 | 42 |
| The delay, up to twice the least | 2.11 | 1.75 | 71 |
| **The same, but growing only on a short delay** | 4.34 | 1.81 | Under 56 |

Whatever ignores noise also ignores part of a real queue. The choice is the cheapest in code of those that kept every bound on queueing in `Flow.*`. It leaves the worst case at four times the link's limit.
A model's own hosts are not usually shared in this way, so I did not buy that case with everybody's latency.
