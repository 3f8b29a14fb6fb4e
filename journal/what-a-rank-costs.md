# What a rank costs its host, besides packets

**Problem.** [At full size](where-the-time-goes.md) a put of 256 KiB costs its host about 8 ms of CPU, and the last hosts are never idle. The goal was half. This page is about all but the packets.

**Choice.** Timers that have nothing to do wake nobody, scratch outlasts a step, the shared rings have huge pages, and a shuffled array is fetched before it is gathered.
**That takes about a tenth from a put, and a sixth from a get. It is far from half.** The largest cost left is wake-ups.

## Method

One host of 107 producers and 21 readers, each a process, had one core. 128 nodes ran in other network namespaces, with an MTU of 60,000, and the mesh had runs of 2,048 cells.
`perf record -g -e cpu-clock` gave the times, and `-e raw_syscalls:sys_enter -e sched:sched_switch -e page-faults` the counts. Both were cut to the phases by `SLUICE_TIMELINE`.
The machine's load was 80 to 200, so one run's CPU can be a fifth off. Trust the counts. Here a put costs a fifth of what it does at full size.

A cgroup's quota is no way to make such a host slow. This kernel wakes every thread to throttle it, which gave 330 context switches a put, and over half of its CPU. A busy loop with four times the host's `cpu.shares` has no such cost.

## Where it went

| µs, before any change | A put of 256 KiB | The least | A get of 1.3 MB |
|---|--:|--:|--:|
| Packets, with the far side of the virtual wire | 460 | 100, for one large packet and its share of the replies | 1,900 |
| Wake-ups: the kernel's part, and about as much again in cold misses | 550, for 9 | 120, for 2 | 24 of them |
| Putting values in the list's order | 206 | 55 | 290 |
| Other copies, checksums and parity | 50 | 50 | 1,100 |
| Page faults, where steps are seconds apart | 210, for 50 | 0 | 1,440, for 540 |
| The heap | 75 | | 500 |
| All, with the harness and the rest | 1,790 | About 400 | 8,300 |

The split of the wake-ups' cold misses from the rest is an estimate. They show as a flat profile, whose largest entries are `malloc`, the return from `epoll_wait`, and a mutex.
I had expected the hand-over between threads to matter. It does not: a blocked caller runs the loop itself, and no lane starts for so small a put. Nor do system calls as such, of which a put makes about 40.

## What each change gains

| Change | Before | After |
|---|--:|--:|
| Scratch that is needed again keeps 4 MiB for ten minutes: faults a put, with steps 4 s apart | 50, and an `mmap` | 7.5 |
| A shuffled stretch is prefetched: µs in `Gather` | 206 | 125 |
| A load's image is scratch, and the rings have huge pages: faults a get, in steps 2 to 7 | 540 to 700 | 100 |
| One look at `/proc` serves all shares of a carrier for 2 ms: looks a get, on a fifth of a core | 21 | 6.5 |
| Ended and idle timers wake no loop: sleeps a put | 7.1 | 6.5 to 8.4 |

- The last row shows nothing by itself, since on a whole core few timers fall due. It is what lets the gateway's tick and a seat's renewal be called off at all. With those, and with [one request for room](one-request-for-room.md), a put sleeps 5.6 times.
- The fourth row's builds also differ in how puts travel.
- In three alternating pairs, with steps close together and the rings only half mended, a host's puts took 140, 119 and 115 ms before, and 115, 112 and 120 after. That is within the noise. Its gets took 118, 101 and 98, against 86, 91 and 86.
  So the tenth and the sixth above are sums of the profile's rows, and no timing shows the former.

**The price.** A rank that puts again and again keeps up to 4 MiB, of which a small put touches 200 KiB. A host's ring takes all of its 64 MiB once 4 MiB have passed through it, where it took them lap by lap.

## The rings' pages

Each process faults on each page of a shared segment, so 21 readers paid for a ring of 48 MiB 21 times.

| Way | µs a page | Outcome |
|---|--:|---|
| As it was | 2.1 | |
| A read before each write, to map 16 pages at once | | No fault fewer. System V memory has no such mapping, which is also why [the first combined puts](combined-puts.md) gained nothing by it |
| `MADV_POPULATE_WRITE` for each parcel | 1.5 to 1.8 | Too little |
| `MADV_COLLAPSE` by whoever first enters each 2 MiB | | 245 to 275 faults were left. Half of the calls failed, as neighbours wrote meanwhile. And the call sleeps, which a carrier must not |
| **One call for the whole segment, on a thread of its own** | 0.02, after 0.9 once | Kept. The segment must be attached at an aligned address |

## The gather

These are µs for four shuffled arrays of 64 KiB, in a program of their own, with cold memory and with hot.

| Way | Cold | Hot |
|---|--:|--:|
| As it was | 92 to 112 | 32 to 41 |
| **Prefetch the stretch first** | 71 to 93 | 24 to 36 |
| Read a byte of each line first | 53 to 61 | 26 to 31 |
| A plain copy | 12 | 3 |

Reading is quicker, but picks may run through several arrays, and the memory between those need not be mapped.

## What stands in the way

On a fifth of a core, with combined puts, a put still wakes its process 11 times, and at 60 µs each that is two fifths of its CPU. Time itself costs: the slower the host, the more timers fall due.

| Wake-ups | A second | Why they stay |
|---|--:|---|
| The keeper of a rank that has finished | 4 | The shortest lease is 2 s, and every period of renewal is set for that, though the default is 30 |
| The keeper of a rank that waits in a call | 4 | It watches for a thread that is held in a turn. A `timerfd` that each turn puts off would spare these, which are about 3% |
| A waiting rank's tick and its seat's renewal | 4 and 10 | A stopped rank may delay its neighbours by only 0.25 s |
| A rider's look at its carrier | 25 | Likewise |

None of these was built: periods that follow a session's own shortest lease, one watcher for a host's queue, and ticks that run early when the process is awake anyway. The first is the largest.
A reader also still opens 8 connections a get in its first dozen steps, and its bytes are copied five times on their way through a carrier.
