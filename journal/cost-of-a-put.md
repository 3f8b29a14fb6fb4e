# What a put costs a replica, and what holds its thread

Since then, the records are packed further: see [spreading-the-ledger.md](spreading-the-ledger.md).

**Choice.** A step's puts are held in flat arrays, and from 30 nodes up clients avoid the voters, which pause to save snapshots.

## The problem

At 1,000 nodes and 131,072 producers, one step in twenty took over a second from its last seal to its last reader
([scale.md](scale.md)). Every node also applies every put, which set the pace of that run.

The delay needs many producers and not many nodes. `headroom.json` with its arrays cut to `[1, 1024, 2048]` runs on one
machine of 32 cores, and on 32 nodes it had a step of 981 ms at the first try. A preloaded `epoll_wait` logged each turn
of a control thread that took over 8 ms, and `perf`, on the same clock, said what the turn had done.

| On 8 nodes | Before | Now |
|---|---|---|
| A voter saves a snapshot, about once a step, and all five at nearly one index | 280 to 460 ms | 100 to 190 ms |
| A turn that frees a step and forgets an older one | 100 to 210 ms | Not among the long ones |
| The keeper audits a filling step, every 50 ms | About a fifth of all control CPU | About 4% |
| A gateway plans for the 512 readers of one client | 100 ms | 55 to 70 ms |
| The index of boxes merges its trees, in the first step only | 30 to 40 ms | The same |
| Turns over 50 ms, in 8 steps | 302 | 59 |

Cores that are three times slower, or shared as in the large run, make a second of the first row. Any reader whose gateway
was a voter waited that out, if the snapshot fell just before the last seal. That is the likeliest cause, and it is not
proved: the large run was not traced. The audit was not it, since a node among 1,000 holds only 400 fragments of a step.

## Flat steps

A put was a record with a vector of nodes, two hash entries, a reference to its layout and a tree look-up for each
fragment. Freeing undid each of those, with a cache miss for each. Now:

- A put names its layout by its slot in the step's tiling, and only tilings hold layouts. One look-up gives the slot and
  all the sizes, so the boxes stay cold.
- Placements are two flat arrays, and shares are a sorted one.
- A batch is decoded one command at a time, and long varints are read without a loop.

| Decode, apply and free, in µs a put; three runs | Before | Now |
|---|---|---|
| 131,072 ranks, 1,000 nodes | 2.74, 2.99, 3.15 | 1.06, 1.06, 1.00 |
| 4,096 ranks, 64 nodes | 1.21, 1.05, 1.28 | 0.55, 0.54, 0.50 |
| 64 ranks, 8 nodes | 0.57, 0.54, 0.58 | 0.42, 0.44, 0.41 |
| The first step of 131,072, which checks the boxes | 4.2, 5.5, 5.6 | 5.3, 4.8, 4.9 |
| The entry that frees 131,072 puts, in ms | 38, 49, 53 | 2.6, 2.4, 2.2 |
| Encoding that ledger, without writers, in ms | 214, 211, 246 | 61, 69, 64 |

These are of a ledger alone, given batches of 64 commits in random order. The largest part of what is left is the miss on
the layout's digest.

| Steps a second, alternating | Before | Now |
|---|---|---|
| `tiny --no-barrier` | 313, 286, 300 | 344, 358, 342 |
| `tidewater-one-machine` | 3.6, 3.5, 3.5 | 3.9, 3.6, 3.6 |
| The same, some minutes later | 2.5, 2.4 | 2.5, 2.7 |

It was a wrong guess that this would lift `tidewater-one-machine` to 70% of `ocean`. Beside the last row it was at 61%. Control
threads take a quarter of the machine, but the ledger and the codec are now 16% of that. The kernel's network code is
39% and polling 23%.

## The snapshot

| Option | Verdict |
|---|---|
| Faster varints, and no placements or digests of layouts in freed steps | Kept: 400 ms became 200 |
| Size the two buffers in advance, and prefetch the layouts | Kept: 200 became 150 |
| **Keep clients off the voters** | Kept, from 30 nodes. Voters start as the lowest ids, which are leaves of the feed, so a reader elsewhere waits for none of them. A held leader delays the seal's answer as much as the readers' |
| Save layouts in their tiling's order, with no sort | Not built. It would save about 50 ms, but a layout in two tilings would be saved, and counted, twice |
| Encode on another thread | Not built. A copy of the state has the same cache misses, and no room in the budget. Sharing it would need a log file that is appended to while it is rewritten |

On 32 nodes the worst of 10 steps fell from 981 ms to 392, and in another run of 14 it was 162. There the machine is
saturated and clients wait for a core, so the second run was also traced inside the nodes. Every reader that had pinned its
step in time was answered within 28 ms of the first replica's seeing the last seal.

A reader can still be late. Its pin is an entry like any other, and took up to 110 ms behind a step's commits. One that
begins to wait just before the last seal can also have its pin fall behind the leader's snapshot.

## Two counts that were wrong

- An unpin adds a note to its step, and did not count it. The test that recounts the ledger after random commands now
  checks each step's count too.
- The marks of last seals grew with the highest rank that sealed, and nothing checked for room. They are now sized, and
  checked, when a step is declared. A mark also left out the declaration, so a small put with the same boxes and bytes, for
  arrays of another name or type, was acknowledged as a repeat once its step was forgotten. A commit now carries half of
  its declaration's digest, for 9 bytes. Only a seal is hashed.

## Two rules, once each

The walk over a put's fragments had its own copy of the arithmetic of lengths, to avoid two divisions a fragment. The
check of a commit had its own copy of the rule on failure domains. Both now call inline functions that take a stripe's
column and its earlier nodes, which the walk has at hand.

These are µs a put to decode, apply and free, in a ledger alone, with batches of 64 commits in random order. Each figure
is the best of nine replays, and the two builds alternate.

| Ranks, nodes, put | Before | After |
|---|---|---|
| 4,096, 64, 2 MiB | 0.376, 0.381, 0.391 | 0.387, 0.390, 0.386 |
| 64, 8, 1 MiB | 0.408, 0.405, 0.406 | 0.406, 0.407, 0.416 |
| 4,096, 64, 1 KiB | 0.288, 0.295, 0.286 | 0.301, 0.303, 0.308 |
| The same, held to one core | 0.305, 0.302, 0.305, 0.310, 0.310, 0.314 | 0.306, 0.309, 0.307, 0.309, 0.311, 0.309 |
| 32,768, 256, 2 MiB | 0.53, 0.73, 0.55 | 0.65, 0.68, 0.66 |
| The same, held to one core | 0.73, 0.75, 0.77, 0.71, 0.73, 0.67 | 0.71, 0.70, 0.75, 0.77, 0.74, 0.74 |

The last two cases looked 5% and 19% worse, so they were run again on one core, where the medians agree within 1%.
