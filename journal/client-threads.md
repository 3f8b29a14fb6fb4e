# The client's threads

**Problem.** The client runs inside a model's process, and must not slow the model.

**Choice.** A blocked caller runs the event loop itself. The background thread has a low priority. A huge transfer is divided
among up to four threads.

The client is one event loop inside somebody else's program. Three things had to be decided: which
thread runs the loop, at what priority, and what to do when one thread is too few. Figures are from a
32-core EPYC virtual machine that other work shared, so runs alternate and ranges are given.

## A blocked caller runs the loop itself

The usual design gives the loop to a background thread, and has callers post a task and wait. That is
two thread switches a call, and the caller's array is then read from another core's cache. Here a
blocked caller takes the loop, under a mutex, and the background thread has it only when nobody waits.

The usual design is [a patch of five lines](alternatives/cost-per-byte/always-hand-off.patch).

| Steps a second | Runs | **The caller runs it** | Always hand off |
|---|--:|--:|--:|
| `tiny`, no barrier | 5 | 189 (137 to 197) | 164 (137 to 175) |
| `lockstep` | 5 | 63 (46 to 65) | 58 (36 to 60) |
| `many`, no barrier | 3 | 38.7 (37.9 to 39.1) | 37.9 (36.5 to 38.5) |

Handing off took 31% more CPU in `tiny`. With 1 MiB a call the difference is lost in the noise, so the
cache matters less than I thought, and the switches are the cost. The price of the chosen design is
that the loop changes threads, so nothing on it may be thread-local.

## The background thread is nicer by 10

A non-blocking put takes microseconds, yet the slowest of 256 ranks stalled for milliseconds: it had
lost its core, and queued behind the other ranks' sending. My guess was that its own background thread
preempted it on waking, which `SCHED_BATCH` forbids. That was wrong: it changed nothing.

`many` with non-blocking puts and 150 ms of compute; each run's worst stall, in ms:

| The background thread | First series | Second, on a busier machine |
|---|---|---|
| As the program | 9.1, 4.6, 6.7, 8.3 | 8.5, 16.3, 14.1, 20.1, 12.7 |
| `SCHED_BATCH` | 9.5, 6.8, 8.6, 10.2 | |
| Nicer by 5 | | 10.9, 7.8, 8.1, 16.6, 9.9 |
| **Nicer by 10** | 5.1, 5.7, 4.1, 3.8 | 6.8, 6.7, 6.4, 8.2, 8.3 |
| `SCHED_IDLE` | 5.0, 4.0, 3.8, 6.7 | |

`SCHED_BATCH` also made the thread slow to answer: handing off `tiny` to it gave 113 steps a second,
not 164. `SCHED_IDLE` has a weight of 3 against 1,024, so beside a model that never sleeps a put would
hardly move. Nicer by 10 keeps a tenth of the core. A thread cannot take its niceness back, so a caller
that starts to wait takes the loop over, and finishes the put at its own priority.

## More threads for a huge transfer

In `one-huge-rank`, one thread checksummed, encoded and sent 92% of each step. In `bulk`, the eight
readers set the pace, each copying 128 MiB.

| Design | Outcome |
|---|---|
| Extra threads make only the system calls | Not built: two wake-ups a fragment, and the checksum runs on another core than the copy |
| Several puts in the ledger | Not built: a put would no longer take effect whole |
| **Sections, each on a data path of its own** | Nothing is shared until the end, and the simulator still runs the data path as it is |

A put's sections are runs of stripes under one id. Its digest was a chain over the blocks' checksums,
and became a sum of their hashes with their offsets, which joins in any order. If a section fails, the
put starts again in one piece, so only one place knows how to narrow stripes.

A fixed number of threads would multiply the connections of 4,096 ranks that are waiting for the network
anyway. So the client looks at how much of a large transfer its thread spent running. Above 60%, the
next one gets twice the threads, up to four; below 30%, half. The first begins with one. A put
[takes more on its way](packing.md#the-other-goals), and a get does not.

| Steps a second | One thread | **Up to four** |
|---|---|---|
| `one-huge-rank` | 10.8, 10.2 | 23.3, 23.1 |
| `bulk`, no barrier | 11.4, 10.6, 11.3 | 11.7, 11.5, 11.8 |

I expected more of `bulk`, since a quarter to a third of its cores were idle. With two ranks of 100 MiB and nodes killed
and paused mid-transfer, every value verified; the median stall fell from 48 to 26 ms, and the worst,
at a pause, stayed near 390.
