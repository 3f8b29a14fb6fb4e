# Work that does not grow with what it passes over

A model that tested the limits found that analysis which falls behind could stop every stream. Nothing was lost, but the
control thread of each node did work in proportion to all steps, or all streams, for single calls.

The figures are from the tests in tests/bugs/limits, on loopback, on a shared machine of 32 cores whose load was 30 to
130. Times are those of the nodes' control threads, which include their polling. So read them as ratios.

| Case | Before | After |
|---|---|---|
| A step of 512 readers behind another group's 10,000 steps, and with no backlog | 68.5 s and 1.6 s | 1.0 s and 1.1 s |
| A step of each of 1,000 streams that take turns, and that all fit | 10.4 s and 1.3 s | 3.6 s and 1.5 s, and 4.3 s and 1.8 s |
| The idle leader behind 24,000 steps, and the other nodes, in cores | 0.52 and 0.03 | 0.07 and 0.03 |
| 128 calls of `sluice wait` behind 20,000 steps, on nodes of 192 MiB | 238 to 612 MiB; 29 to 65 succeed | 166 MiB; all succeed |
| 1,000 waiting readers of 250 arrays, on a node of 64 MiB | 75 MiB | 51 MiB |

The last two "before" figures are the tester's. Streams that take turns still cost 2.5 times as much, where the aim is 2.
What is left has not been profiled.

## Finding the next step

| Option | Verdict |
|---|---|
| Keep each group's first unfinished step | One step that stays, because it is dropped or set aside, brings the walk back |
| A cursor for each reader, at its gateway | Each new reader walks once: 1,024 readers behind 50,000 steps are seconds |
| The set of steps that each group has yet to release, in intervals | Chosen. It is not saved, and the recount of sums checks it |

The set does not help the ranks that are far ahead of a stopped rank of their own group. So a search that has passed over
more than eight steps notes where the rank stands. That is only a hint, and is lowered when an earlier step is dealt anew.

With the set alone the ratio was still 2.0. A profile showed the rest in `ReadByEarlierReaders`, which every node ran for
every new reader. It now uses the set too, as do withdrawn opens, workers' choices and the check of a job's size.

## Deals

A deal (`Grants`) works out every stream's window, and takes about 1.5 ms for 1,000 streams.

| Option | Verdict |
|---|---|
| Bound the deals of one entry | Needed, but not enough: one deal an entry still costs a step several times the rest of its work |
| Keep the deal up to date, stream by stream | Not tried. Its result depends on the order of all requests, and the rules of room would be rewritten |
| Deal only when the leader says so | Every put of every stream would wait for the leader's next look |
| Deal at a pace, and admit on standing grants in between | Chosen |

With up to 256 streams nothing has changed. The first threshold was 128, and a test of an ensemble of 155 showed new
members waiting for a deal that costs them little. Beyond 256, a deal is followed by one entry without one for each eight
streams. If those leave something undone, the leader sends `DealRoom`.

An entry without a deal admits a step only if memory is plentiful, or the last deal left its stream the room. The grant
alone would not do. It includes whatever the stream's steps fill, so a stream that always has its next step declared would
pass its room on for ever, and the others would never have their turn. So the deal also records what each is *allowed*.

An entry that runs out of deals without admitting anything notes how far down the line it got, and the next goes on from
there. Beginning at the head each time would starve the tail, and keep the leader sending `DealRoom` for ever.

**A wrong guess.** All this took the ratio only to between 2 and 5. A profile showed admission at 14% of the time. 60% was
the history, which made a deal for each waiting step, just to note whether a quota or memory held it. The words of a held
put, and of a reader's timeout, made one each too. Among many streams those now go without.

## Long replies

Gathering calls into rounds before the survey would have been simpler. But a round that waits seconds for a late node
would hold up callers that have less patience. So each call makes its own survey, and only the status is shared. It is
made from the newest survey that has heard from the same nodes, so no caller gets word from before its call.

While long replies are being made, the node lends their heap from its arena, up to half of its room that no step has been
promised. Taking more would let a loop of `sluice wait` hold up admitted puts.

## Counting work

`WorkOfCalls` makes each kind of call behind 100, 1,000 and 10,000 steps, and beside 320, 3,200 and 16,000 waiting streams.
It fails if one takes twice the instructions that it took at first.

Times would fail on a busy machine. This machine's hardware counters cannot be read, and a counter in the ledger would miss
any walk that its author forgot to count. So the test sets the processor's trap flag, and counts the traps. That is exact
and sees every walk, but takes 10 µs an instruction, and works only on x86-64.

| Instructions | 100 steps | 10,000 steps | | 160 streams | 16,000 streams |
|---|---|---|---|---|---|
| A declaration | 108,233 | 109,708 | | 118,315 | 129,456 |
| A put | 19,599 | 19,874 | | 21,445 | 25,355 |
| A look for the next step | 2,502 | 3,048 | | | |
| A release | 13,752 | 13,897 | | 20,945 | 25,582 |

## The targets

[at_the_limits.py](../bench/at_the_limits.py) ran three times on a quiet machine of 32 cores, with its four cases side by side on cores of their own.
The figures for 0.6.0 are a tester's, from a busy machine.

| | 0.6.0 | Target | Now |
|---|---|---|---|
| The nodes' CPU for a step behind 10,000 steps, over that with none | 35 to 70 | 2 | 0.94 to 0.99 |
| The same among 1,000 waiting streams | | 2 | 1.2 |
| Another stream's median put behind 50,000 steps with 1,024 waiting readers, over its calm one | A minute, at 20,000 | 3 | 0.9 to 1.0 |
| Its slowest put | | | 130 to 300 ms, against 3 when calm. **Missed** |
| The median beside as many waiting streams as nodes of 256 MiB admit, which is 3,009 | A minute | 3 | 190. **Missed** |
| Its slowest put | | | 1.7 s. **Missed** |
| A node's peak, over `--memory` | 3.2 | 1 | 0.94 to 0.99 |
| A step of 1,280 ranks on one core, over one of 640 | 15 | 3 | 2.1 to 2.4 |

The figures for streams are of one run. I had allowed each run 85 s, and the other two had not finished their puts by then. On a busy machine that
median was only 1.6 and 2.2, perhaps because the waiting clients repeated their calls less often. The first item below is the likely cause, by a profile
from there, and no fix was built. One early run beside 1,500 streams had a put of 19 s, which did not repeat and is not traced.

The slowest put behind the backlog is not traced either. Every node encodes and hashes the whole ledger now and then, in one turn, which would fit.
Deaths and leaders have [their own page](load-is-not-death.md).

## What still grows

- A call that a full ledger refuses walks all streams twice, for opens to forget and for steps to skip, and its client repeats it. Beside 2,500 streams on
  nodes of 256 MiB, that was about two fifths of the samples in the nodes' own code. Noting a fruitless walk for the rest of the entry would bound it.
- A deal walks a stream's evicted steps, and all its steps if it has a quota. With few streams in short memory, each
  entry makes one.
- One status takes about 1 KiB a step while it is made. In a full arena that can pass `--memory`. It would have to be sent in pages.
- A worker's `Next` looks at every step that other workers have, or that is set aside.
- The warden's passes are never more than 1 s apart, so their share of the leader grows beyond 20,000 steps.
- Subscribing, retiring and rewinding walk the stream's steps, most of which they change.
