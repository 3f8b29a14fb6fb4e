# Puts that leave together

## The problem

Models put hundreds of variables, a call each. With 32 processes, 300 variables of 160 bytes and 16 nodes on loopback, release 0.5.0 stalled 46 to 138
times as long with a `start_put` for each as with one put, and its nodes took 52 to 85 times the CPU. Each call ran alone, after the last, with three round
trips, a mirror and a record on every node. `bench/calls.py` measures this. This entry is the client's side of the answer, and [drafts](drafts.md) build on it.

## A batch is only ever good news

The put whose turn it is asks for room, as before. Once it has that, it takes along the small puts of its step that wait behind it. It copies their bytes into one
buffer, stores that, and commits a list of members. Those that the ledger takes end at once. **Any other goes alone, by the old path, and has its error there.**
So no rule for errors, retries, index lists or fences is written twice, and a put's outcome cannot depend on its company.

| Case | What happens | Why |
|---|---|---|
| A member is cancelled or times out | Its memory is free at once. It is left out of the commit, and so is the seal | The batch has its own copy. Sending from the callers' memory would let any cancellation abort them all |
| The leading put is cancelled | The next one leads a new batch | No batch outlives a call, so it needs no deadline of its own |
| A batch fails or is cut short | The writer's batches may be half as large, and double with each success | A timeout that suits each put alone might otherwise never suit one |
| The leading put is a repeat | Only digests are sent | A restarted rank may find no room for a second copy |
| The answer is lost, and the step is then freed and forgotten | The seal is asked after alone. If it stands, so do the others | The ledger remembers only each rank's last seal |
| Arrays come in any order | Puts of one array each are sorted by array | The ledger keeps ascending ones as one series. Puts of different arrays cannot meet |

Members name their own rank and author, and `PreparedBatch` gives a carrier one run of bytes and the uncondensed members. So a carrier can join several ranks' batches.
The limits, 512 KiB a put and 4 MiB a batch, were reasoned and not tuned: from 512 KiB a put's own stripes are as wide as any.

## The cost of a call

| Cost | Now |
|---|---|
| Each call compared its whole declaration with the last | `PutOptions::edition` names one. C counts edits, and Python's declarations never change |
| Each started put woke the background thread, which sent the first few before the rest had come | One that is small and does not seal lingers, with no wake-up, until the program waits, seals, polls twice or pauses |
| Each finished put woke the next through a turn of the loop | One task ends all that a batch has saved |
| `getpid` for each use of a Python handle and each freed call, and a lock for each finished wait | A hook on `fork`, and an atomic flag |
| A writer knew 32 layouts, so with 300 variables no blocking put went as a parcel | It knows 4,096 |

The first linger ended after a pause of 2 ms. The guess was that ranks on a crowded machine lose their core for longer, and so send several batches. With 5 ms, which stayed,
one run of each showed no gain: the nodes took 2.2 times one call's CPU with both. The other changes were measured only together.

## Figures

These are of `bench/calls.py` as it stands, on 32 cores. Each is over the one call of the same run.

| Way | Before: stall | Nodes' CPU | After: stall | Nodes' CPU | A rank's CPU, after | Goal |
|---|---|---|---|---|---|---|
| One call | 5.5 to 6.5 ms | 50 to 58 ms | 16 to 25 ms | 58 to 84 ms | 0.7 to 1.0 ms | |
| A `start_put` for each | 88 to 109 | 157 to 171 | 3.9 to 6.4 | 2.2 to 2.9 | 5.2 to 7.7 ms | 2 |
| An `add` for each | | | 1.9 to 2.9 | 1.7 to 1.8 | 2.6 to 3.4 ms | 1.2 |

"Before" is three runs on a quiet machine. **"After" is four runs under a load of 120 to 250**, since two tries at a quiet machine ended in its build. So only the ratios
can be compared, and those loosely: a crowded machine charges the stall for each rank's CPU several times over.

The rest were run in turn with the code from before, under such a load, twice each:

| Case | Before, ms | After, ms |
|---|---|---|
| A blocking put for each variable, 8 ranks and 4 nodes: stall | 1,063; 943 | 823; 626 |
| The same: a rank's CPU | 93; 92 | 36; 36 |
| A lone started put of 160 bytes, 2 ranks | 3.6; 3.2 | 2.9; 3.1 |
| Eight started puts of 2 MB, 2 ranks | 45; 51 | 35; 48 |

## On a quiet machine

Release 0.5.0 and c6ac4820 ran c6ac4820's `bench/calls.py` [in turn, three times](cost-of-0.6.0.md#after-batches-and-the-changes-to-flow-control), and every value was checked.
0.5.0 has no drafts, so it had `--ways one started blocking`. "Alone" is `--ways one --steps 30`, and "2 MiB" is `--ways one --variables 1 --cells 524288 --steps 20`.
Each figure is one run's median, in ms.

| Way | Build | Stall | Nodes' CPU | A rank's CPU | Read |
|---|---|---|---|---|---|
| One call | 0.5.0 | 5.84, 6.60, 6.88 | 61, 61, 58 | 0.76, 0.82, 0.79 | 8.1, 8.3, 11.1 |
| | c6ac4820 | 5.28, 5.84, 5.51 | 56, 65, 56 | 0.74, 0.78, 0.79 | 8.5, 7.9, 9.4 |
| A `start_put` for each | 0.5.0 | 487, 511, 549 | 8,382, 8,717, 9,040 | 88, 91, 96 | 21, 20, 20 |
| | c6ac4820 | 15.9, 15.3, 16.9 | 79, 85, 90 | 5.2, 5.6, 5.7 | 7.5, 8.4, 9.6 |
| An `add` for each | c6ac4820 | 9.6, 10.2, 11.1 | 72, 79, 84 | 2.8, 2.9, 2.8 | 8.7, 8.4, 13.0 |
| A blocking put for each | 0.5.0 | 489, 504, 529 | 8,350, 8,485, 8,713 | 85, 89, 95 | 19, 22, 21 |
| | c6ac4820 | 474, 493, 474 | 7,829, 8,172, 7,922 | 32, 36, 37 | 18, 20, 20 |
| One call, alone | 0.5.0 | 5.08, 5.57, 5.40 | 48, 48, 52 | 0.75, 0.73, 0.77 | 8.0, 8.8, 8.4 |
| | c6ac4820 | 5.96, 5.70, 6.25 | 48, 49, 59 | 0.71, 0.72, 0.78 | 7.7, 8.7, 8.7 |
| One call of 2 MiB | 0.5.0 | 9.64, 9.67, 10.21 | 104, 111, 113 | 1.8, 1.9, 1.9 | 44, 59, 58 |
| | c6ac4820 | 8.73, 9.49, 10.20 | 105, 105, 110 | 1.8, 1.9, 2.0 | 51, 51, 55 |

| Goal | Measured | |
|---|---|---|
| Started puts stall 2 times as long as one call | 3.0, 2.6, 3.1, where 0.5.0 had 83, 77, 80 | Missed |
| They take 2 times its CPU on the nodes | 1.4, 1.3, 1.6, where 0.5.0 had 138, 144, 156 | Met |
| Adds cost 1.2 times one call | Stall 1.8, 1.8, 2.0; the nodes' CPU 1.3, 1.2, 1.5 | Missed |
| Blocking puts are 3 times as fast as in 0.5.0 | 1.06 at the median | Missed |
| One call is no slower | Among the other ways it stalls 17% less, and alone 10% more, each in all three pairs | Not shown |

Started puts stall a 32nd as long as they did. A rank's CPU for blocking puts fell by 60%, but the nodes' hardly did, and that is seven times all the ranks'.

## What stands in the way

Only the goal for the nodes' CPU is met. One call's 300 pieces cost a rank 0.24 ms, and 300 adds cost it 1.2 ms, in a loop with warm caches. So with a stall of about 6 ms for one call on a quiet
machine, the client alone makes a draft about 1.2 times that, before the ledger has done anything for each member.

A profile of started puts is flat: 35% the client and its binding, 30% Python, 20% the C library, most of it `malloc`, and 11% the kernel. No function of the client has 2%. Each put still has its
own operation, coroutine, layout and contents. The next steps are to keep those from one step to the next, as `PastPut` does for a large put, and to move `PendingPut` into the extension.

A blocking put gained 1.3 to 1.5 times with 8 ranks under load, and 1.06 with 32 on a quiet machine, not 3. It must still be stored twice and committed on every node before the next can begin. Only combining the commits of different ranks can share that.

## In the simulator

Three streams in ten now put array by array, by started puts, drafts and blocking puts that repeat each other. Of the first 1,000 seeds, two failed with `too_large`: the smallest ledger, of 64 KiB,
cannot track one step of dozens of puts. Such plans now get twice that. Then 2,500 seeds passed, and 200 with small steps.
