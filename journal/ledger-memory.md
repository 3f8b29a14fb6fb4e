# Keeping the ledger inside its memory

**Choice.** Every replica counts the ledger's size in the same way, and steps that run ahead of an unfinished one share a
quarter of the budget.

The costs here are from before the ledger was [packed](spreading-the-ledger.md), and could [borrow](ledger-loan.md).

## The problem

At 131,072 producers a node of 640 MiB reached 664. The ledger's estimate of itself was low, and it only ever held back new
steps: the puts of an admitted step were never refused, for fear of deadlocking a late producer.

## Counting

The count decides what is refused, so it must be the same on every replica, and cannot come from the allocator. It is
worked out from the sizes of the types, with every vector and table at its emptiest. A voter can also hold five encoded
copies at once, by my reading of the log and snapshot code, so each record is charged those too. A test compares the count
with `mallinfo2` plus five snapshots:

| Use | Count over measured |
|---|---|
| 4,100 ranks | 1.15 |
| A backlog of 1,030 steps | 1.27 |
| 8,200 boxes a step; 4,100 arrays | 1.00 |
| A decomposition that wanders | 1.12 |
| 4,100 readers with long names | 1.07 |
| 500 streams | 1.21 |
| Puts of 1 GiB | 2.43 |

Tilings could not be counted as they were. They kept layouts of forgotten steps alive, and differed between a replica and
one restored from its snapshot. Their lists of layouts are now part of the state. Restoring also held two whole states at
once; the old one now waits encoded.

The true cost of 4,096 ranks, about 8 MiB, no longer fitted the default share of a node of 320 MiB. The default now grows
with the number of nodes, and 2 MiB moved to it from the fixed share, so that nodes of 256 MiB still take 4,096 ranks.

## Refusing without deadlock

Payload is reserved by the step, but nobody declares how finely a step will be cut. So steps that run ahead of an
unfinished one share a quarter of the budget, and no step may need more than the other three.

What went wrong on the way:

- **Charging steps ahead only for what they added.** They can also keep an older step's layouts alive, for the price of
  their puts. A property test with a wandering decomposition stuck at its second seed. They are now charged for all that
  they refer to.
- **Refusing the commit, and nothing more.** Seven of 300 simulator seeds stuck. I was about to blame the simulator's
  ledger of 64 KiB as too small for the new counts, but a dump showed one step's own record at 713 KB. Each refusal made the
  rank store its put again and fence the last attempt, and nothing else makes that record grow so. A refused step now
  holds its puts at the gateway until there is room.
- **Admitting a backlog on the least that puts can cost.** It was then held half filled. Admission now uses the cost of
  equal puts, and an eighth more.
- **Two streams.** Their oldest steps could fill the budget between them: 7 seeds in 10,000. On paper, giving one step the
  right to most of the budget deadlocks ranks that write two streams in turn if it goes to the largest, and stalls a
  stream behind an idle one if it goes to the oldest. Instead one step at a time may overdraw, into the quarter of
  `--ledger-memory` that is meant for queues. If those are full at that moment too, the bound rests on the count's margin.

## Outside the count

One put of 262,144 boxes took nodes of 64 MiB to 103 before the ledger refused it, since 9 bytes on the wire unpack to 120
or more, several times over. The cluster's map now tells clients how many boxes a node can unpack.

With a large ledger and a small arena, a step of 131,072 tiny puts stopped at 120,938: the store's index of fragments was
full, which admission knows nothing of. The index now has at least a sixteenth of the ledger's memory, which covers the
tiny puts that the ledger can hold.

Calls in progress were limited for each client, to 16,384, and not for the node. Nine clients with 6,000 waiting opens
each took nodes of 64 MiB to 88. One limit for the node would deadlock, with waiting readers holding every place that
their producers need. So only half of the places may wait, and a call that finds those taken is answered at once.

`scattered` still needs a larger `--ledger-memory`. Its 262,000 boxes cost about 80 MiB, against a default share of 19.

## Heaps that each keep their peak

A history check with joins and drains took nodes of 64 MiB to 65.2, 65.5 and 67.9. Without faults they peaked at 58.7. Nothing was
miscounted: each thread's heap keeps its own high-water mark, and two were higher than their work needed.

| Heap | Held | Cause | Change |
|---|---|---|---|
| Repair's | 7.5 to 8.8 MiB, for a limit of 4 in flight | A fragment with its checksums is just over a power of two, which the pool of scratch rounded up. It also kept idle buffers of every size | A rebuilt fragment gets memory of its own size |
| The main thread's | 4.5 to 5.4 MiB, against 1.1 | A restarted node read its ledger there. The control thread then replaced it piece by piece, in its own heap | The main thread is the control thread |

`malloc_trim` would not have helped the second, since the ledger is live until after the peak. The run that gave 67.9 now gave 62.3.

## Repair had no share

After that, the suite's own fault run still came close: over 68 runs the worst node's peak had a median of 59 MiB, and the highest
were 62.4, 62.7 and 62.9. Reading `/proc/PID/smaps` near each peak showed why.

| Part | MiB |
|---|---|
| The arena | 30 |
| Code and libraries | 9.1 to 9.7 |
| The control thread's heap | 8.3 to 10.8 |
| Mapped blocks and stacks | 4.6 to 8.6 |
| The largest other heap, taken to be repair's | Up to 5.7 |

The worst of each add up to over 64. A fixed 14 MiB was meant for code, connections and repair, and code and repair alone passed it.

| Option | Result |
|---|---|
| Add repair's 4 MiB to the fixed part | It refused two sizes that the tests use: a 32 MiB ledger in a node of 72, and steps of 52 MiB on three nodes of 96 |
| Give repair a 32nd of the arena, between 2 and 4 MiB, and rebuild no more than that at once | Chosen. The arena of the smallest node goes from 30 to 28 MiB |

Ten fault runs at a time, alternately, gave these highest peaks: 59.8, 60.9 and 61.7 MiB before, and 59.2, 57.6 and 58.1 after. Each is the
larger of the kernel's high-water mark and a reading every 10 ms, which can exceed it. No run was seen to pass 64 either way, so this
is a wider margin, and no proof of a bound. Nodes under about 165 MiB now have less in flight, so they may repair more slowly over long
links. That was not timed.
