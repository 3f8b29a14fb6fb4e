# Saying why a step was slow

**Problem.** `status` names who holds a step up only while that lasts. A stall of two seconds in the night left nothing behind, and the ledger has no clock with which to time it.
Whatever records it must outlive the leader, stay within `--memory`, and add no hop to a hand-off.

**Choice.** The leader writes its time at the end of each entry. The ledger ignores it, and only notes what the entry did to each step. Every node folds those notes into
records outside the ledger. A commit says how long its put had taken.

| Option | Verdict |
|---|---|
| Records in the ledger (on paper) | They would survive everything. But 1,000 steps of 155 streams are over 10 MB, in every snapshot and in the hash of each second, and they would compete with steps for the ledger's memory |
| The leader keeps them (on paper) | They go with the very fault that is to be explained |
| Each node times the entries as it applies them (on paper) | It changes no format. But a node that was paused, or replays its log, sees a step fill in no time, and gives that as the answer |
| **The leader's time in the entry** | 8 bytes an entry. Every node's record of a step is the same to the byte, so a node with gaps can simply merge those of others |

## The put's own time

The last seal alone cannot tell a rank that came late from one whose put was slow, and the first is the model's trouble while the second is ours. So each commit carries the
milliseconds since its call began, in one byte up to 127 ms. It is a duration, so the client's clock need not agree with any other. A gateway adds the time for which it held a parcel.
The commit's own round trip is not in it.

## Which records give way

Dropping the oldest lets a coupling stream of hundreds of steps a second push out an hourly output. Dropping from the largest stream lets thousands of ended streams keep one step each for
ever. So a stream gives way by its bytes times the age of its oldest record. In 256 KiB, after 400 ended streams and 3,000 quick steps, a stream that was 150 times slower had all of its 20
steps, the quick one had over 500, and the ended ones were gone.

## A gap that nobody announced

At first a node asked others only if its replica had announced a jump. The simulator's test wiped the node, and passed. On real processes, a leader that was killed and restarted then gave an
empty history, in 4 of 20 calls: it had loaded its ledger from disk, which announces nothing. The history now sees for itself that an entry's index does not follow the last.

## Whose memory it takes

At first the history's 1 MiB for each GiB came out of the arena. But a node does not start on an arena of another size, so full nodes of 1,200 MiB from release 0.3.0 refused to be upgraded in place.
The tests of upgrades missed that, since arenas under 1 GiB had kept their size. A test now fixes the sizes up to 256 GiB.

| Taken from | Verdict |
|---|---|
| New arenas only (on paper) | An upgraded node would have no share for it, and a full node that rebooted would come back too small for its fragments |
| The ledger's or the index's share (on paper) | What an earlier release kept in them must still fit |
| **The share for calls in progress** | Nothing in it outlives a restart, and clients repeat the calls that do not fit. It loses at most half of what it gains with the arena |

A scrape was first bounded by 1,024 histograms, with no bound on lags. With 300 streams of 16 groups, and names of 200 and 60 bytes, its text was 6.5 MB, and it took nodes of 64 MiB from 46 MiB to 75.
Each line repeats the names, so the bound is now on bytes of text.

## Cost

`perf record sluice bench`, in a build with -O1, gave these shares of all processes' CPU time to the history's own functions. What they spend in the allocator is not counted.

| Workload | Share |
|---|---|
| One rank, 4 KiB a step, 6,000 steps, 3 nodes | 0.38%, or 5 µs a step on each node |
| `tiny.json`: 256 + 32 ranks, 200 steps, 9 nodes | 0.15% |

## What it leaves out

- A node follows only steps whose declaration it applied. When it skips entries, it marks the open ones as unknown, and guesses nothing.
- A declaration that the ledger refuses for want of its own memory leaves no step to time. That wait shows only in the put's time.
- In a backlog of more than 1,000 steps, the oldest have no record left when they are released, so the histogram of releases lacks them. The lag in steps comes from the ledger, and is exact.
