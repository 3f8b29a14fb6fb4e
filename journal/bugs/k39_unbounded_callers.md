# Pins and connections had no bound, and a reader's plans passed theirs

**Found by:** a model, reading the code. Another measured them on nodes of 64 MiB, which take 38 MiB when idle.

| What | Measured | Now |
|---|---|---|
| Pins | 120,000 took 18 MiB, and nothing refused more | Past the ledger's budget and its own share again, they borrow from the arena. If they cannot, an open waits: at 89,500, and 49 MiB |
| Connections | 2,000 clients took 5 MiB on each of three nodes. Only the limit on open files ended that | Each port takes 3,584, and one more for each node and each MiB. 6,314 clients got in, at 46 MiB |
| Data threads | 64, the most that can be asked for, took 7 MiB | As before |
| The arena's lists of holes and scattered records | Interleaved tiny puts, half of them freed and refilled with large ones, added 0.5 MiB. The ledger limits how many tiny puts there are | As before |
| A reader's plans for index lists | 292 MiB, of 256 | The limit was checked before a plan was added, and without the lists. It now counts both |

Pins are not refused at the budget itself. A backlog can fill that, and only reading would end it.

**Test:** `Pins.BorrowMemoryAndThenWaitForReleases`, `Connections.AreLimitedByMemoryIfFilesAreNot` and `KnownCut.KeepsItsPlansWithinTheLimit`.

**Cost:** Three of the smallest nodes take 6,300 clients. A group with more ranks than the nodes can hold pins for cannot have a step open in all of them at once.
