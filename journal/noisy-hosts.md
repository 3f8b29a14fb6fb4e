# A rank host whose cores are taken from it

**Problem.** At an MTU of 1,500 two sets of machines held the model for 7 to 15 s, where the bare put took 1.7 to 3.3. An earlier set had given 1.4 times the bare put.

**Choice.** None yet. The cause is known, and two remedies were built. Neither showed a gain that I could tell from the machines' drift, so **the miss stands.**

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
was [longer than the release's](../docs/performance.md#and-on-busy-machines). With that host replaced the ocean took 1.9 s against 1.6. I have no trace of the budget from those runs.

A model's own hosts are not usually shared in this way. But any source of delay that does not depend on load would do the same.
