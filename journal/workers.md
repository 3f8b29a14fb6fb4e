# Workers

Analysis that works on whole steps, such as plotting or training, had to be cut into ranks, or given fixed shares of the steps. A dead process then left its share undone.
[The manual](../docs/workers.md) has today's rules.

## A worker's pin is its claim

Readers already pinned their steps under a lease that the leader watches. So a group of workers is a subscriber of one rank, and the ledger lets it have one pin on a step.
That needed no new command, and a step costs a worker the same commands as a reader. The other options were only reasoned about.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who picks the step? | The gateway, and the ledger refuses the losers | The ledger. A late copy of "take any step" would give a live process a step that it never hears of, for ever |
| What ends a claim? | The lease | A time limit for each step. Nobody knows how long analysis takes |
| What is a delivery? | A pin on a complete step, unless its open is then withdrawn | A confirmation from the client. That is another round of the log for each step |
| Is being workers a term of the subscription? | No, the first worker sets it for good | Yes. Each process that repeated `subscribe` would switch it off under the others |
| When does a worker's stream end? | When no other has a step | When none is free. The last step's worker might die after all the others had exited with success |
| How does a script hold a step? | `sluice work` runs it | `next` and `release`. No process would hold the lease between them |
| How does one wait for many streams? | A peek at each, then one open | An open on each, cancelled for all but one. That marks deliveries, and keeps a monitor from skipping |

A stray pin only keeps a reader's step in memory, but it keeps a worker's step from everybody. So a worker withdraws every open that fails, and each try has a token of its own.

Workers that ask together all see the same oldest step, so 64 of them would need 64 rounds of the log. Each loser therefore chooses among twice as many steps as before. In a test of the ledger, the 64 took 8 rounds.

A refusal must outlast the step. The group remembers its last 256 redelivered steps, and refuses the release of a freed step that was opened before all of those.

## PyTorch

Its loader takes from its processes in turn, and suspends each at a `yield`. One that stood by for a suspended one would wait for ever, so a worker in a loader does not stand by.
PyTorch 2.13 with four processes yielded each of 203 steps once, as delivery 1, in six settings: batches of 1 and 8, with and without a queue limit, and releasing before or after the `yield`.

## What went wrong

| Fault | Found by | Rule |
|---|---|---|
| A wait for any of many streams ended, after it had lost the race for one stream's last step | Reading the code; a test then showed it | Only the peeks say that all streams have ended |
| `sluice work -- sh -c '[ ... ]'` ran another command. CLI11 takes a word in brackets for a list | The first test of the command | The words pass as typed |
| A put would be told to declare more `open_steps` once workers had filled its window | Reading the code | Workers' pins are not one program's, so the put waits |
| A worker's refused release, repeated by number, freed the step | Reading the code; a test then showed it | The reader remembers a refused open |
| A worker whose get was refused was never given that step again, and its stream ended without it | The same | A refused open does not count as its own |
| `sluice work` said that a step was left for another worker, when a rewind had discarded it | Rewinding under a running command | It reports the rewind |

## What it costs

These are single runs of `bench/languages/dealing.py`, with an `-O1` build and five nodes, on 32 cores at a load average of 75 to 125. Only neighbouring figures compare.

| Python, steps of 8 bytes | Steps a second |
|---|--:|
| A reader | 272 |
| 1, 4, 16 and 64 workers | 256, 590, 1,168 and 2,107 |
| Any of 1, 16 and 160 streams | 282, 217 and 174 |

With `run.py --subscribed` on that machine, a step of 256 MiB was opened, read and released at these MB/s:

| | C++ | C | Fortran | Python |
|---|--:|--:|--:|--:|
| A reader | 3,104 | 2,717 | 2,456 | 2,323 |
| A worker | 2,981 | 2,621 | 2,777 | 2,306 |

Steps of 8 KiB went at 3 to 5 MB/s either way, in all four. A wait for many streams sends a peek for each at every call. Peeks that outlast the call would save that, and are untried.
