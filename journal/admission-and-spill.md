# Admission, and when to spill

Since then, a step is evicted only if that saves time: see [eviction-debt.md](eviction-debt.md).

**Problem.** Newer steps must never take a late rank's room, and a model must not wait for flash when its analysis falls behind.

**Choice.** A step is admitted whole, against the room in each failure domain. Once a stream has freed nothing for 500 ms and
memory is half used, its newest steps are copied to flash, and they leave memory only when the room is wanted.

## Admission

A step is admitted whole, so that newer steps can never take a late rank's room. What took thought
was what "room" means.

- **A sum over nodes is wrong.** A stripe needs room in k + m different domains, so a node whose flash
  has failed, or one much larger than the rest, makes the sum a lie. Room is therefore what stripes of
  that width can use of each domain's free bytes, after dropping the roomiest domain and setting aside
  the fullest one's contents for repair. That reserve is the largest cost: on 9 nodes of 512 MiB,
  acknowledged bytes fill 66.7% of raw memory, and would reach about 76% without it.
- **No order may deadlock, and the future is unknown.** If steps 5, 6 and 7 fill memory before anyone
  declares 4, an in-order reader waits for ever; so does a stream that first appears behind another's
  backlog. Three rules cover it: a stream's oldest step may use the repair reserve; it may revoke empty
  newer reservations; and a backlog leaves room for one step wherever there is a gap in its numbers or
  another stream is idle. A stream that numbers its steps 10, 20, 30 always has a gap, and so gives up
  one step of backlog. I accepted that.

### Steps in any order

Those rules left step 0 out, so that a stream that counts from 1 would lose nothing, and the property test only had
ranks that write in order. A second test offers every put of every step at all times, and holds back the one that the
reader wants. Of 500 seeds, 40 deadlocked with no flash and 11 with a small one. Holding that put back mattered: without
it only 11 and 0 did. Reading the rules gave three causes, and with all three mended none does:

- Step 0 is now a gap like any other. The cost ends at the stream's first release, and a stream that counts from 0 never
  pays it: the fill is still 66.7%.
- Steps written in falling order each became the oldest, and took the room kept for the gap. The ledger cannot know where
  a stream starts, but a reader does, and it pins the step that it waits for. After a gap, the last room goes only to a
  pinned step.
- Steps behind a gap counted as memory that the stream would get back, so another stream's backlog took the gap's room.

A stream that holds nothing must be let in without a reader, or a program that writes and then reads would stop. That
step may be the wrong one, so other backlogs leave an idle stream two steps and not one. On paper I tried making it wait
for a pin, which deadlocks coupled programs that count in tens, and learning the stride, which fails the first time.
A stream that nobody has opened cannot be provided for: its step may need all of memory, and only refusing every backlog
would keep that.

## When to spill

The first plan was to copy as soon as readers lag. Taken as "two complete steps exist", that fires
constantly at full throttle, when readers free a step every 100 ms and flash could only slow them.
Lag is therefore a time: the stream has freed nothing for 500 ms, and memory is half used.

The first version passed the hold itself in `lagging-analysis` and then never recovered: the worst
stall was 930 to 1,530 ms against a median of 40 to 90, and 1.4 to 3.1 GiB were spilled for a hold of
three steps. Flash there takes 0.94 s to write a step and 0.85 s to read one, and a step comes every
second, so doing both is slower than the model.

### A wrong guess

I blamed a loop in the policy: reading a step back counts as lag, which starts the next spill, which
slows the read. I made two changes: nothing new is spilled while the oldest step is being read from
flash, unless a producer is waiting; and eviction prefers a buffer that is wholly on flash. They did
not cure it. The worst stall was then 2.2 to 2.6 s, and spilling only when full did better (1,201 ms,
against 2,245 for this policy and 3,403 for LRU, one run each).

### The cause

Tracing `sluice status --json` showed that step 7 was spilled and evicted in time, but took 4 s to
come back instead of 0.9 s: the nodes read about 1,000 MiB for a step of 412 MiB. The 24 readers cut
across the producers' tiles, so two or more of them each fetched nearly all of every fragment, too far
apart for a page cache of 1.5 MiB. The test of "a backlog is read once" had readers of contiguous
ranges and could not see it. With readers of columns it failed, at 1.9 times.

The cure is in the store: a record fetched from flash stays in the arena's free room
([arena-and-flash.md](arena-and-flash.md)). Three runs of each, on a shared machine at a load of 18 to 67:

| `lagging-analysis` | Worst stall, ms | Written, MiB | Read, MiB |
|---|---|---|---|
| Without the lag | 38, 47, 41 | 0 | 0 |
| **As built** | 103, 53, 55 | 930 to 1,116 | 418 to 463 |
| Without the read cache | 1,832, 58, 73 | 930 to 1,885 | 851 to 1,635 |
| Without my two changes | 74, 52, 83 | 930 to 1,706 | 418 to 702 |
| [Spill only when full](alternatives/spill-only-when-full.patch) | 1,075, 1,064, 1,078 | 533 to 574 | 418 |
| [Least recently used](alternatives/evict-least-recently-used.patch) | 1,617, 2,103, 1,366 | 1,679 to 2,168 | 1,041 to 1,150 |

- The 103 ms came in step 2, before the hold, at the highest load. From the hold on, that run's worst was 56.
- Without the cache a step is read twice, which on a quiet machine is just fast enough. Once it is not,
  the next step is evicted too and the delay compounds.
- My two changes make no difference to the stall that three runs can show. They stay because without
  them one run in three wrote and read much more.
- Spilling only when full writes half as much, but the model waits for one whole step's write.
- LRU evicts the step that is read next, so the readers start late, and more steps follow it to flash.

Copying early needs the device to deliver its rate. Two earlier runs of the same code, while six
other benchmarks and the tests shared the disk, had worst stalls of 965 and 178 ms, against 128 and 122
without the lag.

## Reading a backlog once, on slow flash

With flash five times slower, the backlog was still read 1.5 times. I guessed that readers who share a fragment reached it
at different times because each starts at a random place, and gave them a common order. It changed almost nothing.

A trace of every read from flash showed why. The first spilled step cost 468 MiB for 411, and the tenth 815. The median
time between a fragment's first and last reader grew from 1.4 s to 17 s. Ranks with little to read were running whole
steps ahead of the others, and no cache of 26 MiB a node spans that. The device served them first come, first served,
so they also took bandwidth from the readers whom the producers were waiting for.

| `slow-flash` | Seconds | Written, MiB | Read, MiB |
|---|---|---|---|
| Before | 157 | 6,513 | 8,593 |
| A common order in the clients | 156, 155 | 6,513 | 8,395, 8,427 |
| **And each node serves the oldest step and lowest fragment first** | 100, 102, 112, 107 | 5,302 to 5,958 | 4,313 to 4,787 |

Less is written too, because the oldest step is freed sooner. A read that has waited a second gets one turn in eight, so
that another stream is not starved. I did not measure the nodes' order without the clients'.

## A long stall when a consumer is killed

Two runs of `node-faults` on overloaded machines stalled for 1.3 s and 0.9 s at `kill_consumer`, where the usual stall is
about 0.13 s. With that event alone, and the consumer away for 0.5, 1 and 2 s, the worst stalls were 152, 653 and 833 ms
(one run each). Nothing was spilled in the first run, and 0.4 and 1.3 GiB in the others. That workload has no compute time,
so memory fills within a second, and producers wait for the spill. A slow restart would do the same. That fits both runs,
but I did not time the restart in either.
