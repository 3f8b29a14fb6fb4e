# Pages that were no longer used took the smallest node past its memory

**Found by** `history.commands`, once. A node reached 64.4 MiB under a `--memory` of 64.

**Cause.** The shares bound what is in use, but a page stays resident once it has been used. The largest node of a run had, at its peak:

| Part | MiB |
|---|---|
| The arena | 28 |
| The program and its libraries | 13, of the 14 that were also meant for connections |
| Scratch for reads | 5.3 of 8 |
| Heaps and stacks | 14, where about 7 are allocated at a time |
| Areas to unpack in | 0.5 |

Each of seven heaps keeps the most that it ever held. So does the ledger's share twice, when the directory of index lists uses what the ledger has left.

The first guesses were wrong. A node with the usual threads touches two of its twelve areas for unpacking. The directory is counted. And nodes this small never lack enough to have others rebuild for them.

**Fix.** A node looks at its resident size, every 50 ms when it is near its limit. With less than 8 MiB left, it returns its heaps' free pages. If that is not enough, it unmaps its code, of which
only what still runs comes back. That leaves the pages in the kernel's cache, for it to drop. The arena's size stays as it was.

Fragments that are rebuilt for others now count until they have been sent, where each connection could pile up 8 MiB. A smaller bound for them, a 128th of the arena, slowed repair in `RepairPace.OthersRebuildForANodeThatLacksMuch`.

| Largest node in `history.commands` and `history.faults` together | MiB |
|---|---|
| Before | 60.4 |
| Trimming the heaps, every 250 ms | 61.5 |
| Also unmapping the code | 59.9 |
| Both, every 50 ms (chosen) | 57.0, 57.7 |

A trim gives back about 2 MiB, and unmapping about 3 more. But a node can grow by 3.5 MiB in 250 ms, so it has to look more often.

**In 0.6.0** the program had grown, and `test_the_most_threads_unpack_within_memory` once missed its 56 MiB by 12 KiB. The node unmapped its code only after passing that very mark, and its peak was
55.6 to 56.0 MiB. It now does so a first time with 16 MiB left, when most of what has run only started the node. The peak is 51.8 to 52.0 MiB in twelve runs, and the test is unchanged.
I first blamed the kernel's large pages for the 15 MiB of code, but none were mapped.

This is slack, and not a proof. If every share of a 64 MiB node were full at one moment, they would still add up to about its limit.

**Test.** `Slack.FreedPagesGoBackOnlyNearTheLimit`, and the history check's `nodes_keep_within_their_memory`, which is unchanged.
