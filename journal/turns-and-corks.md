# What lockstep and Tidewater had lost against 0.5.0

**Problem.** [Two series](cost-of-0.6.0.md) had Tidewater's median stall 12% longer than in 0.5.0, and one had `lockstep`'s rate 6% lower. The goal is at most 3%.

**Result.** `lockstep` had lost 8% to [the outlet](puts-first.md), and now loses 4.5%, with a stall that is 1% longer. Tidewater's stall now equals 0.5.0's, but it is not shown that this change did that.

## How I knew

A profile of a quarter of Tidewater showed no function that had grown. But `lockstep` made 20% more system calls, which a busy machine does not blur. All of the rise was in the data threads:
3.6 times the `setsockopt` calls, twice the `epoll_wait` calls, and the outlet's looks at its sockets.

Reads wait in line beside puts, and until 25 ms after the last. With nothing stored in a turn, the outlet then sent one reply a turn. Replies to requests that arrived together had shared one cork and its packets.
Now each had a poll, a cork and a short packet of its own. The reasoning had been that an idle thread turns at once, so that this costs readers nothing. With replies of tens of KiB, it does.

## What each change gains

A socket now stays corked until the end of the loop's turn. And replies share a turn up to 256 KiB, which is what one reply could already take.
These are single runs of 100 steps on a busy machine, or two, with [switches](alternatives/flow/turns-and-corks-switches.patch).

| | Thousands of system calls |
|---|---|
| 0.5.0 | 1,562, 1,535 |
| As it was | 1,842 |
| The cork alone | 1,806 |
| The shared turn alone | 1,740 |
| **Both** | 1,591, 1,610 |
| No read ever waits | 1,530 |

## On a quiet machine

[turns.py](trials/slowdowns/turns.py) ran release builds six times on 32 EPYC cores, and reversed the order each time. Every run verified. The first round is left out, since the cores waited 117 s for their host in it, and under 4 s in the others.
There 0.5.0 and this build had 565 and 678 ms for Tidewater, and 1.55 and 2.21 GB/s for `lockstep`.

| `lockstep` | GB/s | Median | Median stall, ms | Thousands of context switches |
|---|---|--:|---|---|
| 0.5.0 | 2.42, 2.53, 2.50, 2.44, 2.45 | 2.45 | 7.8, 7.6, 7.8, 7.7, 7.7 | 355 to 364 |
| As it was | 2.27, 2.26, 2.35, 2.25, 2.26 | 2.26 | 7.8, 7.7, 7.6, 8.0, 7.8 | 374 to 395 |
| **Now** | 2.32, 2.34, 2.41, 2.20, 2.34 | 2.34 | 7.9, 7.7, 7.5, 8.1, 7.8 | 375 to 394 |
| No read ever waits | 2.38, 2.43, 2.51, 2.42, 2.43 | 2.43 | 7.8, 7.6, 7.5, 7.8, 7.7 | 350 to 364 |

So the rest of that loss is the outlet's too, and comes with 6% more context switches. Not built: to let a read pass if its own thread has stored nothing for a millisecond.
On a slow link, fragments come further apart than that, and only a read that has waited tells its reader to discount the puts' queue.

| Tidewater, 9 steps | Median stall, ms | Median | GB/s | How much smaller it was stored |
|---|---|--:|---|---|
| 0.5.0 | 627, 607, 596, 582, 557 | 596 | 3.02, 3.08, 3.08, 3.06, 3.07 | 1.00 in all |
| **Now** | 572, 603, 571, 605, 593 | 593 | 3.34, 3.07, 3.30, 3.19, 3.01 | 1.01, 1.19, 1.05, 1.01, 1.04 |
| With `SLUICE_PACKING=off` | 548, 577, 574, 591, 575 | 575 | 3.42, 3.37, 3.25, 3.21, 3.33 | 1.00 in all |
| No read ever waits | 618, 649, 663, 588, 571 | 618 | 3.03, 2.85, 2.97, 3.10, 3.29 | 1.26, 1.12, 1.25, 1.06, 1.01 |

The build before this change did not run Tidewater here. 0.5.0's own runs span 12%, so series of three could show that much by chance.

Packing costs about 3% of the stall and 4% of the rate. Writers sometimes get two steps ahead, and such a step is packed as part of a backlog. That stays, since it saves memory where readers really lag.
[The earlier guess](tidewater-profile.md) was that they get ahead because puts go first. That was wrong: with no outlet, they do so more.

The baseline, 280226d, did not run, so the 10% against it is not traced.

## Ranks that arrive apart

[apart.py](trials/slowdowns/apart.py) has 64 ranks put 256 KiB each at random moments within 100 ms, and 16 read likewise. These are the same rounds, in ms.

| | The slowest put | Median | The slowest get | Median |
|---|---|--:|---|--:|
| 0.5.0 | 2.84, 3.38, 3.31, 3.83, 4.33 | 3.38 | 3.41, 3.47, 3.60, 3.66, 3.51 | 3.51 |
| Now | 3.31, 3.24, 3.28, 3.53, 3.63 | 3.31 | 3.46, 3.53, 3.39, 3.51, 3.64 | 3.51 |

No loss shows, but these runs do not resolve 3%.

## Puts still go first

Two runs of `bench/catch_up.py` at 459af60e gave stalls of 1.13 and 1.12, or 1.10 and 1.15 with no pause, and 1.55 and 1.37 with a host lost. Readers took 1.02 and 1.03, or 1.18 and 1.32 with no pause.
No earlier build ran beside them, and the cores waited 51 s for their host in each. [The earlier figures](puts-first.md#results) were 1.12 to 1.14, 1.11, and 1.34 to 1.49, and for readers 1.04 and 1.18.

## Against Valkey and SST again

[peers.py](trials/figures/peers.py) ran three times on that machine, with fields with land, Valkey 9.1.0 and ADIOS2 2.10.2. **It was not quiet:** the cores waited 86, 150 and 86 s in rounds of about 32 s.
All three systems were slower than [for 0.4.0](figures-of-0.4.0.md#the-peers), and most so where they compress. So these do not replace those figures, and do not show whether Sluice has changed.

| ms | Stall | Until read | For 0.4.0 |
|---|---|---|---|
| Sluice | 285, 430, 298 | 403, 616, 421 | 237; 320 |
| Until the arrays are free | 98, 110, 104 | 439, 523, 438 | 67; 352 |
| Valkey with a replica | 597, 559, 537 | 610, 590, 558 | 517; 532 |
| With Blosc's zstd | 444, 470, 419 | 509, 540, 486 | 292; 356 |
| SST, whose first figure was not captured | 42, 39 | 588, 574 | 33; 526 |
| With Blosc's lz4 | 149, 142, 133 | 405, 444, 427 | 106; 372 |

## Review

A second reading found no read that starves and no lost wake-up. A turn serves at least one read unless the link or the pace holds it, and then sets a timer.
A socket that stays corked is always on the loop's list to flush. `OutletTest` now pins the sizes of turns, and repair's places in them.
