# Why Tidewater runs at half of the bare rate

**Problem.** `tidewater-one-machine` ran at 48% of `bare_cycle`'s rate, where the goal is 80%. And [one series](cost-of-0.6.0.md) had found its stall 13% longer than in 0.5.0, and `bulk` 9% slower.

**Result.** The two losses did not recur at that size. The goal is missed: no part is large enough to close the gap.

## The losses

Release builds of 0.5.0 and ddf0a710 took four turns each on a virtual machine of 32 EPYC cores that ran nothing else. Its host was busy in the first two.

| | 0.5.0 | ddf0a710 |
|---|---|---|
| `bulk` of 24 steps, GB/s: the median of twelve runs, and their range | 9.27, 8.85 to 9.78 | 9.13, 8.48 to 9.61 |
| Tidewater of 8 steps, GB/s | 2.83, 2.74, 3.04, 3.09 | 2.81, 2.87, 3.06, 3.10 |
| Its median stall, ms | 687, 688, 587, 602 | 618, 656, 606, 618 |
| How much smaller it was stored | 1.00, 1.04, 1.00, 1.00 | 1.13, 1.07, 1.14, 1.04 |

`bulk` is 1.5% slower, and was slower in each turn. The only new item in its profile is the data threads' look at their cards' queues, at 0.3% of the machine.

Tidewater's stall is 3% longer in the two quiet turns. Its writers now sometimes get two steps ahead of the readers, presumably since puts go first. Such a step joins a backlog, and so is packed.
That is as designed, and takes about 2% of the machine. It is the likeliest cause of the longer stalls, but was not switched off to prove it. [A later series](turns-and-corks.md) did, and found 3%.

## Where the time goes

[by_role.py](trials/rooflines/by_role.py) sampled about seven steps of ddf0a710. The bare cycle needs 74 core-seconds for those, so the goal allows 93.

| | Core-seconds | In the program | What leads |
|---|--:|--:|---|
| 4,096 writers | 54 | 28 | Sending and receiving 18; reading and sorting the board 4.6; making values 3.1; sleeping and waking 5.1 |
| 64 control threads | 40 | 26 | Messages and waking 13; `malloc` and `free` 3.5; no function of the ledger over 0.9 |
| Data threads | 37 | 15 | Receiving and sending 19; waking 3.3; checksums 3.2 |
| 512 readers | 24 | 15 | Receiving 7; copying 5.1; checking values 2.9 |
| Idle, and the rest | 13 | | |

Across all of them, the kernel's copies take 10, and its waking and switching of threads about 22. **With no control threads at all, the rate would be 58% of the bare one.**
I had expected the 64 ledgers to be most of those threads' time. In a profile with call stacks, of 1,024 writers and 32 nodes, applying commands was only a tenth, though some stacks were cut short.

With 1,024 writers and 64 nodes, a put comes with 56 sends, 63 receives and 42 calls of `epoll_wait`, across the machine. Its eight fragments and their reads explain under half of the sends.
So what stands in the way is the number of messages, and 4,608 threads that wake with cold caches. Only fewer calls have changed that: a trial with a sixteenth of the puts and an eighth of the gets made 5.4 to 5.7 GB/s.

## What was changed

| Change | What it can gain |
|---|---|
| A transfer that only awaits answers reads the board once 1/256 of the budget has come free, and not at each answer | The writers' share of the board fell from 4.6 core-seconds to 3.2, in one profile of each |
| A link with nothing unanswered does not ask its socket what is undelivered | At most 0.2: there were eight such calls a put |
| [A line is loaded whole before it is streamed](strips.md#one-large-get) | 8% of that loop, which is 4% of `bulk` |

Each is too small for whole runs to show: Tidewater then made 3.08 GB/s, with a median stall of 617 ms. Not built: shared memory between ranks and nodes of one host, which would win this benchmark and do nothing for a real site.
