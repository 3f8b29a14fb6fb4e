# Puts go first

**Problem.** While readers caught up on a backlog, the model's stall rose 3 to 6 times, and up to 10 times with a host lost. Gets and puts cross each link in
opposite directions, so they need not compete at all.

**Choice.** Large reads wait in the node, before their replies are made, so that its card's queue stays near a millisecond. Each kind of traffic heeds only the
queue in its own direction. Repair waits while a node takes puts, for a bounded time.

Figures are from `bench/catch_up.py`: 7 nodes at 1.5 Gbit/s in namespaces, and 90 writers on 3 hosts. A stall is over the calm one of 153 to 157 ms, and is the median of
a run's three rounds. The machine was busy with other work, which swamped every difference (1.9 to 3.7 for one build) until the runs had real-time priority (`chrt -r 1`).
The variants are switches in [one patch](alternatives/flow/puts-first-switches.patch).

## The causes

A trace of every answer showed three, and curing them showed a fourth.

1. **Readers' budgets ran away.** A request that follows others on its connection counts wholly as streaming, yet it raised the estimate of the path. Five paths are
   forgiven, so the queue grew, and the path with it: from 0.3 ms to 1.4, and budgets from 8 MiB to 16.
2. **Repair saw no queue.** Its first samples were taken under load, so its path read 14 ms and its budget 21 MiB.
3. **Writers yielded to a queue that they had not made.** Puts queued for 0 ms on the way there and 3 on the way back, and their budgets halved.
4. **The queue at a node's card costs a put even if it does not yield.** A rank's connections are always cold, so a fragment needs several round trips, and each
   acknowledgement stands in that queue. So does each hop of admission and of the commit: with twelve reader hosts the first byte left after 23 ms in place of 2,
   and the commit took 33. And every host aims for a queue of its own, so no rule at the readers bounds it.

## At the ranks alone

A first, crude trial changed only the budgets. Three alternating runs on a quieter machine:

| | Two reader hosts | With a host lost | Twelve |
|---|---|---|---|
| As it was | 5.08, 2.94, 3.11 | 5.01, 9.24, 6.41 | 4.19, 5.02, 4.94 |
| Firm: followers never raise the path, and repair is forgiven nothing | 2.74, 2.71, 2.59 | 2.46, 2.37, 2.26 | 2.95, 5.81, 6.30 |
| That, and puts discount the way back | 1.47, 1.45, 1.49 | 1.80, 1.61, 1.98 | 1.76, 1.76, 1.82 |
| Firm, and readers quadruple their delay at a node that is storing | 1.17, 1.20, 1.26 | 1.83, 2.01, 1.76 | 2.49, 2.36, 2.53 |
| All three | | | 1.61, 1.48, 1.61 |

## The outlet

Only the node sees all of its readers. [An earlier pacer](pacing-replies.md) bounded its *unacknowledged* replies, and starved readers, whose acknowledgements stand behind
the puts. The outlet bounds only what queues for the card, which `SO_MEMINFO` tells in one call. So a long path or a slow reader does not count, and on loopback nothing
waits. Replies report their time in line, which readers count as queue, and so the line stays short too.

The kernel does not say when that queue has drained, so the outlet looks each millisecond. Its bound grows when the card was found idle, and shrinks when the queue was long.

| Twelve reader hosts, one run each | Stall | Catch-up over what the links allow |
|---|--:|--:|
| As it was; with every switch off | 5.43; 6.36 | 1.02 |
| All but the outlet | 1.90 | 1.03 |
| The outlet alone | 1.17 | 1.02 |
| All, with an outlet that aims for 2 ms, grows by a half and shrinks by a 32nd | 1.50 | 1.02 |
| All, with 1 ms, an eighth and a 16th | 1.18, 1.23 | 1.02, 1.03 |
| That, without the one-way delays; without the firm path | 1.25; 1.18 | 1.02 |
| That, and the bound does not grow beside puts | 1.13, 1.13 | 1.02 |
| The same with 0.5 ms, a 16th and an eighth | 1.09 | 1.02 |

A bound that cannot grow beside puts would hold a fast card to its first 256 KiB a millisecond, so it grows slowly there. The last row leans on the shaper's burst of 192 KB, which a real card lacks.

**On a busy core** the same line puts puts first. While they arrive, reads are served only after the network's events, one byte for every four stored, and at least one reply a turn.
An idle thread turns at once, so that costs readers nothing there.

## Each way apart

A large reply carries the node's clock. The quickest crossing seen holds the clocks' difference, so any excess is queue. The reference creeps by 200 parts in a million, so
drift makes a queue look shorter, which is the old behaviour, and never longer. No crossing is believed beyond its own round trip, or beyond 25 ms.

Once puts ignored the way back, readers starved instead, since their requests stand behind the puts. In the simulator, with the model never pausing:

| | Readers' MiB/s beside puts, of about 600 | Stall, with readers on the writers' hosts and those links the limit |
|---|--:|--:|
| As it was | 580 | 1.56 |
| Puts discount the way back | 317 | 1.27 |
| Reads discount the way there too, and the two budgets are no longer tied | 593 | 1.13 |
| That, with clocks that gain or lose 500 parts in a million | 600 | 1.12, 1.13 |

A read discounts the way there only if it stood in line beside puts. Otherwise a wait for the node's core would be hidden from it. The rule that held each budget at three
quarters of the other made them raise each other until the switch overflowed, and is gone.

To forgive a follower five of the other way's queues, as the first request on a connection is, gained nothing (1.13 and 1.13; 2.54 against 2.38 beyond the host), and hides any real queue.

A connection's first requests were never timed, although only they may find the queues empty. They now bound the path. With the one-way delays, that ended the luck in two old tests. Over twelve seeds:

| | Before | After | Limit |
|---|---|---|---|
| `DelaysThatAreNoQueueDoNotStarveAHost`, over the link's time | 1.67 to 2.34 | 1.44 to 1.51 | 2.5 |
| `EverNewTransfersOfAnOlderStepDoNotShutANewerOneOut`, ms | 1,262 to 1,538 | 1,153 to 1,241 | 1,450 |

## Repair

A rebuild reads a whole stripe at once, so even the least budget lets over a megabyte in. But the node knows when puts arrive, and need not infer it. It now starts no
rebuild while they do, for up to a second or half of the repair's age, and never for over 5 s. A pause makes up for twice its length. After that it shares the link.

On simulated links of 8 MiB/s, 23% of a repair still got through during one long put, against all of it without the rule. A node's gaps of over 25 ms probably let it in.

Two wrong guesses. I left repair's time in line out of its delay, since it has every other turn. Its budget rose to 15 MiB, which then drained through the first 100 ms of each put.
And I let a node learn its patience from the model's last burst. The benchmark's backlog is one burst of 2.4 s, so a repair of 2.2 s then waited for 3.6, and took 7.3 in all.
With no pause and the usual deference of six, it took 31 s.

## Results

One run each. The first column's runs were of the tree before this change.

| | Before | Two reader hosts | Twelve | On the writers' hosts |
|---|--:|--:|--:|--:|
| Stall while readers catch up | 2.9 to 5.4 | 1.14 | 1.13 | 1.18 |
| With a host lost, of which fewer links explain 1.17 | 5.0 to 9.2 | 1.39 | 1.35 | 1.34 |
| With no pause between steps | | 1.11 | 1.11 | 1.13 |
| The readers' time, over what the links allow | 1.02 to 1.06 | 1.04 | 1.02 | 1.03 |
| With no pause between steps | | 1.18 | 1.08 | 1.18 |
| A calm stall, ms | 152 to 155 | 154 | 151 | 153 |
| A calm step's reading, ms | 133 to 137 | 138 | 127 | 137 |

A second run of the first two gave stalls of 1.12 and 1.12, and of 1.49 and 1.34 with a host lost, in an order that was not recorded. That figure is of a single put.

Protection returned 1.9 s after the verdict with idle ranks, and 4.4 s after it while they put and read without pause. The median stall meanwhile was 1.75.
With a host lost the readers take 2.1 times what seven links would allow. They have six, share them with repair, and rebuild a seventh of what they read from five others.

## What is left

**A queue beyond the node's host** [came later](queues-beyond-the-host.md). It is not seen by the outlet: a rack's uplink, or a tunnel. With `--beyond-host` and twelve reader hosts the stall fell only from 6.6 to 2.4 and 2.8.
60 to 80 ms of it is admission and the commit, whose hops cross that queue before and after any fragment is sent. Readers that quadruple their delay beside puts gave 2.3, which
did not pay for the rule. Replies carry the node's clock, so readers could report the way back, and the outlet count that as its own queue. That was not built.

The kernel here has no `netem`, so long paths and drifting clocks ran only in the simulator, which has neither acknowledgements nor slow start. No real card was used.

## Attacks

Nodes that restart under load with clocks that are 20 ms or 50 min ahead cost the next step under 1.2 calm stalls, and the readers under a tenth of their rate.
480 random thin reads were right when rebuilt, with one or two parities, uneven last stripes, packing, flash and a wiped node. Both are tests now.
[A host that is short of packets](jammed-hosts.md) showed three older bugs. Stopped ranks, rewinds and coupled models were not tried beside the outlet.
