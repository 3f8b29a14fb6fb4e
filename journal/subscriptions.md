# Subscriptions

Coupling a real model showed that only the model could decide who reads. A group could not be added to a running stream, since declaring the next step
with it made the model's own put fail. An observer read none of 100 quick steps whole. A declared monitor that wanted 144 bytes held 809 MB when it stopped, and
stalled the model at step 18. [The manual](../docs/subscriptions.md) has today's rules.

## A subscriber is one of the step's groups

The stream keeps its subscriptions, and `FixGroups` adds them to a step's groups as the step is declared. Pins, releases, give-ups, retirements and word of
rewinds then need no second path, and the declaration and its digest stay the model's. One function, `Deal`, also brings live steps into line when terms change.

The other options were only reasoned about.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a step's list of readers? | In the step | A cursor for each group, as in a log. Steps come out of order, are released out of order, and are rewound |
| Does a subscription expire? | No | A lease. An archiver whose job waits in a queue looks just like one that is gone, and its steps are the only copy |
| What does `every` count? | Step numbers | Steps as they come. That picks other steps after a rewind or an import |
| Do `arrays` ask for any or all? | Any | All. An archive of an hourly and a daily field would drop 23 hours in 24 |
| What does a new number of ranks do to held steps? | All are due them again | Keeping the old number. A job that restarts on fewer ranks could never release them |
| What if the only subscriber leaves? | Its unread steps wait again | Freeing them. Undoing a mistyped name would delete the whole backlog |
| May a subscription override a declared group? | No | Yes. A reader could then make the model's consumer skip |
| Who skips? | The whole group | Each rank. Ranks that reduce across MPI would mix steps |
| Where are skips kept until told? | With the next step that is opened | One list for the group. A fast rank would be told twice, or a slow one never |

## Not stalling the model

A count of unopened steps was not enough, since `max_lag=10` stalls a model whose memory holds three. It took five rules:

- A step that only lags counts for no queue limit.
- Admission skips such steps for any step that waits for memory, and a declaration does so for room in the ledger.
- An opened one is not its stream's oldest step, so the next step has the oldest's privileges.
- The window has a step for each group that may skip, so a neighbour's backlog cannot take that room beforehand.
- Lag is the slowest rank's. Otherwise one live rank opens every step, and its dead partner holds them all.

At first other streams gave way only to a stream's oldest step. Then a stopped monitor with a long lag took the memory in which another stream would have
run ahead. Now they give way to any step, but each keeps one, or a neighbour that is stuck for good would leave a monitor nothing.

With 80 steps of 45 MB, five nodes of 400 MiB and a monitor that died with a step open, on a busy machine:

| Monitor | Median put, ms | Longest, ms | Held at the end, MB |
|---|--:|--:|--:|
| None | 20 | 39 | 0 |
| `max_lag=2` | 16 | 25 | 135 |
| `max_lag=1000` | 14 | 29 | 1,035 |

## What went wrong

| Fault | Found by | Rule |
|---|---|---|
| Nodes crashed when admission evicted a step and then skipped it in the same entry. Admission had never freed a step before | 5 of 4,000 seeds | A freed step leaves the entry's list of evictions |
| The leader aborted an unfinished step that only a monitor held, and the monitor was not told | 1 of 6,000 seeds, after 12,000 had passed | That is a skip |
| A call that timed out could take effect after a later call had been told that nothing needed changing | Writing the history check | Such an answer also bars earlier calls |
| A new subscriber was spared word of old losses, even if the lost steps had been waiting for it | Writing the reboot tests | A stream's first group is told |

The simulator catches each of four planted bugs: a silent skip, a skip of an opened step, a step that awaits no subscriber, and an answer before the disk.

## What it costs

These are from a development build (`-O1`) on 32 cores at a load average of 75 to 100, so only neighbouring figures compare. Declared and subscribed runs took turns.
They are medians of the milliseconds for one step's put, open, get and release. The ADIOS2 programs were a writer and a reader with a queue limit of 1 and no `MaxLag`, and their small step was 1 MiB.

| Step | Group | C++ | C | Fortran | Python | Command | ADIOS2 |
|---|---|--:|--:|--:|--:|--:|--:|
| 8 KiB | Declared | 3.9 | 4.0 | 3.7 | 4.6 | 77 | 8.2 |
| | Subscribed | 3.7 | 4.0 | 3.8 | 3.8 | 80 | 7.5 |
| 64 MiB | Declared | 70 | 63 | 60 | 72 | 235 | 130 |
| | Subscribed | 55 | 75 | 71 | 64 | 247 | 131 |

The differences go both ways, by up to 22%, which is the noise. That fits the design, since a subscriber sends the same messages for a step as a declared consumer does.
One `subscribe` took 4 ms with local disks. From 64 threads, 64 groups joined one stream in 39 ms, and 512 ranks repeated one subscription in 139 ms.

## Limits

- A group that keeps many steps open holds those steps like any backlog. That can stall a model in a small cluster.
- A change of terms walks the stream's live steps, and a completed step walks the steps that each lagging group holds.
