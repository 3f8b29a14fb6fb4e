# Small steps: where five milliseconds go

**Problem.** A step of tiny puts is a chain of round trips, so its rate is set by latency.

**Choice.** A reader's usual plan comes with its open, clients leave the leader, a busy control thread polls briefly, and two
threads send its bursts of replies.

`tiny` is 256 puts of 4 KiB and 32 gets a step. [The first round](speed.md#tiny-puts-half-a-success)
left it at about 200 steps a second, level with Valkey and half the target, with a guess at the cause.
This time I traced it first. The trace and every variant are in
[variants.patch](alternatives/latency/variants.patch), as written.

## The timeline

Every process wrote timestamps into one shared file. These are medians over 430 steps, in ms from the
step's admission, when a step took 6.4 ms:

| | First rank | Median | Last rank |
|---|--:|--:|--:|
| Fragments stored | 0.8 | 1.3 | 2.2 |
| Put committed | 2.0 | 3.3 | 4.8 |
| Open called | 0.9 | 1.9 | 7.2 |
| Open returns | 5.1 | 5.6 | 9.7 |
| Get returns | 5.6 | 6.3 | 11.0 |
| Release returns | 7.0 | 8.2 | 13.3 |

Two chains are each as long as the step. The last reader arrives after the seal and pays for a round
of the log to pin, a get, and a round to release: 6.1 ms. The last producer gets its answer at the end
of a burst of replies, misses its gateway's batch, and needs a store and a round of its own.

A round was 2 ms, not the half that its six hops suggest. The leader's thread was 97% busy and the
others 64%, in stretches of 0.3 ms, so each hop queued. About 60% of that time is the kernel's:
a step is some 140 sends for the leader, and on a virtual machine a send that wakes a halted core costs
about twice one that does not.

## What was tried

Steps a second, two runs each, on a fresh 32-core virtual machine. Machines differ by 15%, so compare
only within a column. Kept changes are bold, and each row includes the bold ones above it.

| | Machine A | Machine B |
|---|--:|--:|
| Before | 151, 176 | |
| **The plan for a reader's usual get comes with its open** | 183, 179 | 191, 209 |
| **New clients leave the leader** | 184, 182 | |
| **An entry is passed on before it is applied** | 194, 200 | 228, 231 |
| A control thread polls for 200 µs, yielding, before it sleeps | 231, 227 | |
| **It polls only if its last wait was that short** | 225, 243 | |
| Polling for up to 500 µs, with 4 entries uncommitted instead of 2 | 245, 249 | |
| 4 entries uncommitted | 234, 236 | |
| That, with mimalloc | 230, 237 | |
| That, with bursts of replies sent by a second thread | 255, 255 | |
| That, with no pin at all (a bound, not a design) | 260, 272 | 299, 297 |
| No pin, mimalloc and the second thread together | | 348, 327 |

Machine B's runs also gave each gateway an equal number of clients. That changed nothing (258 and 255,
against 246 and 268), although I had blamed the fullest gateway.

- **Polling** was rejected the first time, as a core on every node for 7%. Unconditional polling does cost
  `many` 5% (20.3, 19.8 against 21.2, 21.7). Polling only after a short wait costs it nothing
  (21.4, 21.4), nor Tidewater on one machine, and gains `lockstep` 6%. An idle node sleeps. I settled on 400 µs
  without timing `many` again, and at that it [cost 13%](cost-per-byte.md#polling-among-scheduling-groups). Polling now also
  stops while large bodies arrive.
  On another machine it did cost `many` 13%, so it now also stops while payload arrives: see
  [the cost per byte](cost-per-byte.md#polling-among-scheduling-groups).
- **Leaving the leader** shows only once the reader's chain is shorter: with no pin it gave 257 against
  224. It also keeps a leader's failure away from clients' connections.
- **The second thread** gains 9% with polling, and nothing without. It needs a lock around every
  socket's queue and a second way to send, for a cost that a real network card does not put on the
  sender. Not kept then: see [the second round](#second-round-a-thread-for-replies-after-all).
- **Pinning the next step along with the release** would gain at most 13%. The pin's round is also what
  makes an open current: without it, a gateway that lags could open a step whose abort or rewind had
  already been acknowledged. Closing that needs a lease, and so a clock, which no other answer depends
  on. Not built. A reader can overlap the two rounds itself, with `StartRelease`.
- **A cheaper apply.** Applying takes about 1 ms a step on each node, and I expected to halve it. Replayed
  in a loop the same entries cost 0.15 ms, so the rest is cold caches, and no code of ours. The exercise
  did show that at 131,072 puts a third of the cost was a tree of layouts, which is now a hash table.

With every trick at once, unsafe ones included, `tiny` reached 1.7 times its starting rate, and the
target needed 2.2.

## Second round: a thread for replies after all

The machine was half idle, so I profiled the control threads. Each spent 1.15 ms of a 3.9 ms step in
`sendmsg`, a third of its time, mostly on answers that wake a client.

This virtual machine's speed drifted by a quarter within minutes: one binary gave 224 to 406 steps a
second. So variants were run in turn, and only figures in one cell can be compared. They are medians, of
three runs unless a number is given. Kept changes are bold. The variants are in
[porter.patch](alternatives/latency/porter.patch), against 6a7151e, and
[second-round.patch](alternatives/latency/second-round.patch), against a33247d.

| Change | Without, with |
|---|--:|
| **A heap for each thread**, not two for the process | 273, 299 |
| **Then a thread for bursts of replies** | 299, 388 |
| **A second one, for bursts of 8 or more** (11 runs; ahead in 10) | 413, 428 |
| They also send the parcels to their nodes (11 runs; ahead in 8, and by 2% over all) | 428, 453 |
| They also send the messages between nodes | 368, 321 |
| Parcels are stored by a thread of their own | 388, 395 |
| No pin at all, as a bound (11 runs) | 453, 455 |
| The gateway declares the next step early (2 runs) | 311, 301 |
| A parcel's home is its gateway, so that one copy is local | 364, 334 |
| Three homes, not nine, so that parcels share more messages | 364, 378; 457, 434 |
| The same number of clients on each gateway | 469, 457 |
| Half as many on the voters | 469, 457 |
| None on the voters | 469, 349 |
| 1 entry uncommitted, not 2; 4 entries | 364, 364; 457, 430 |
| At least 200 µs between entries | 457, 421 |
| Data threads poll too | 388, 342 |
| Polling without yielding; with `pause` (5 runs) | 457, 414; 364, 365 |
| Link-time optimisation (5 runs) | 364, 363 |
| A queue limit of 4, as a bound on storing parcels before their room is granted (4 runs) | 431, 416 |
| That limit, no pin, fewer clients on voters and parcels sent by senders, together (4 runs) | 483, 508 |

From the start of the round to its end, with the cheaper ledger that came meanwhile:

| | Runs | Median |
|---|---|--:|
| Before | 229, 303, 256, 331, 271, 311 | 287 |
| Heaps and one thread | 338, 363, 368, 387, 366, 434 | 367 |
| Two threads | 373, 420, 437, 389, 399, 447 | 410 |

- **No lock around the queue.** That was my objection the first time. Now the channel hands over a copy
  of its few bytes, as an errand, and whichever thread reaches the errand first sends it. A channel with
  more to send, or about to close, runs it itself. So order needs no thought, a descriptor is never used
  after it is closed, and the control thread never waits for a sender to be scheduled. It all lies under
  the `Channel` port, so the node's logic is the same in the simulator.
- **Messages between nodes stay on the control thread.** Their receivers are polling, so they are cheap
  to send, and a sender's own wake-up would be added to each of a round's hops.
- **The pin was the wrong suspect.** I had a design ready: answer from a replica that was current 10 ms
  ago, and hold back the acknowledgement of an abort or a rewind for longer than that. The bound says
  that it is worth 2 or 3%, because the producers' chain is as long as the readers'. Opens stay free of clocks.
- **The fullest gateway was the wrong suspect, again.** In a trace, the stragglers were always on the two
  voters with 40 clients or more. Evening them out gained nothing.

### A heap for each thread broke the bound on memory

A heap keeps up to 2 MiB of what was freed in it, and a step's index of fragments is allocated by whichever
data thread receives them. Ordinary workloads hid that: on nodes of 64 MiB they peaked at most 1 MiB higher
than with two heaps, or 4 MiB with 64 threads. It showed when one client after another, each served by
the next thread, filled three nodes with fragments of 4 KiB.

| Node | Data threads | Peak, MiB | With the limit |
|---|--:|--:|--:|
| 64 MiB | 64 | 62.3 | |
| 96 MiB | 64 | **110.0** | 82.3 |
| 1 GiB | 8, the most by default | 971 after one client, 984 after nine | Unchanged |

Data threads now have one heap for every 128 MiB, which is also the most threads that a node takes by default.
Counting threads in the shares of memory would have made the arena's size depend on the machine, and a node
must keep its size. Calling `malloc_trim` would lock the control thread's heap. Neither was built.

### Polling on a crowded machine

In `tidewater-one-machine`, 64 nodes share 32 cores. About 40% of the control threads' samples were polling,
although that stops while payload arrives.

| | GB/s, two runs each |
|---|--:|
| As it was | 5.47 |
| Not while payload leaves either | 5.52 |
| Nor for 50 ms after a yield that lost the core | 5.77 |
| **Never** | 6.03 |

Without polling `tiny` loses a fifth (364, 288), so it cannot simply go. A node already counts the
nodes on its machine, to share out memory and threads. It now polls only if they are at most half as
many as the cores. Built that way, with the second thread for replies, it gave 6.17 against 5.91.

## Third round: three chains, and the scheduler

Each trick above had been tried while some other chain was as long, so I traced again, and combined them. These are means
in µs over 700 steps of 2.4 ms. The switches and the trace points are in [three-chains.patch](alternatives/latency/three-chains.patch).

| A put | Mean | The step's last | A read | Mean | The step's last |
|---|--:|--:|---|--:|--:|
| To the gateway | 117 | 289 | Open, to the gateway | 94 | 197 |
| Waiting for room | 894 | 410 | The pin's round | 514 | 679 |
| Storing | 411 | 665 | Waiting for the seal | 485 | 32 |
| The commit's round | 607 | 725 | Back to the caller | 309 | 500 |
| Back to the caller | 389 | 421 | The get | 225 | 292 |
| | | | The release, there and back | 801 | 849 |

The last reader's release grants the next room, so its own next pin meets the burst of puts that it has just set off, and it
is last again. An answer's way back is as long as a store. Clients ran on 8.6 cores, and waited in run queues for 26 cores' worth, 143 µs
at each wake-up, while a third of the machine was idle. Control threads spent almost half of their time polling.

| Steps a second, medians | 4 runs | 3 runs | 6 runs |
|---|--:|--:|--:|
| As it is | 514 | 497 | 417 |
| The same number of clients on each gateway | | 498 | 421 |
| That, and neighbours share a gateway, so their parcels share messages | 529 | 540 | 435 |
| Neighbours move together by themselves, at their first parcel ([patch](alternatives/latency/join-neighbours.patch)) | | | 428 |
| Readers' answers are sent first, by the control thread | | 487 | |
| No pin, as a bound | 552 | | |
| No pin, and neighbours share | 620 | | |
| That, and readers first | | 589 | |
| That, with the next step declared early and parcels stored before their room is granted | | 562 | |
| **A loop no longer rings its own bell** | | | 421 |

The gains do multiply, so "the pin was the wrong suspect" was half wrong: it is worth 7% alone, and 20% with shared gateways. But that is
the most that any combination gave, and twice Valkey needs 38%. Removing the pin's round would make every open depend on a clock.
Moving clients together gave 2%, within the noise. Neither is kept. The bell's change saves a system call and gains nothing measurable.

## What is left

The profile is flat: no function of ours has 2% of a control thread, and a client spends about 70 µs on a
call, half of it in the kernel. Valkey's put is one hop to a primary and one to its replica, and nothing orders its
shards. Ours is stored twice and then ordered, with every other put, by a quorum, and then applied by every node: that is what makes
admission exact and a step's end unambiguous. For steps of a millisecond or two, it is the bottleneck.
