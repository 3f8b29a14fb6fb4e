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

The first linger ended after a pause of 2 ms. On a crowded machine ranks lose their core for longer than that, and the nodes' CPU goes by the number of batches. It is now 5 ms.
These changes were measured only together.

## Figures

