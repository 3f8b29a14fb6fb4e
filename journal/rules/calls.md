# Calls in detail

Read this if you work on the client or the ledger, or meet a case that [Rules and errors](../../docs/model.md) leaves open. It
covers calls that race, fail halfway, or concern a stream's distant past.

## Opens that fail

An `OpenWriter` that fails or is cancelled is withdrawn. A stream that it reopened closes again, and a rank that was
closed or detached stays so. A failed `Open` or `Next` likewise gives up its pin.

The client withdraws the call in the background, once it reaches the cluster. So a process that exits first may count as
a lost producer. That never happens to a closed stream, because the cluster withdraws such an open by itself after 2 s
of silence.

## Whose step it is

An unfinished step belongs to the run that began it. A process that was given no name draws one, `lone-` and ten digits. The
unnamed steps of releases before 0.6.0 belong to `before-0.6.0`. Both can be given to `sluice run --name`.

Another run owes the step's puts and seals until it has repeated them. Meanwhile, its put that would add to the step is judged
by the rank that owes:

| That rank | The put |
|---|---|
| Is its own | Fails with `conflict`. So does a repeat of its seal before its other puts, and a program's put to a later step. The last waits up to `fill_timeout` first, if the other run may still finish its step |
| Is open in its own process | Is taken, so that a thread may put its ranks in any order |
| Is open in another process of its run | Waits for `fill_timeout` after the last repeat, but at least 5 s, and then fails with `conflict` |
| Is any other | The same, for 5 s |

These waits go on from one try of a put to the next, if that comes to the same gateway within a minute.

After the second case no run has the whole step. If the repeats never come, errors give one more command, which accepts both
runs' parts: an unnamed `sluice put STREAM STEP --participant 0 --offset 0 /dev/null`.

An unnamed process owes another unnamed one nothing, once it has opened every rank that has a part in the step. But it waits
until that one has ended, or has been silent for about 2 s. If that one gets `fenced` first, they are two copies, and it keeps its step.

## A put that is cut off

A repeat of a put that timed out begins again if the bytes that were sent have changed, or if a node has lost them. So
does the first repeat of a put that was large enough to use several threads. For the default timeout, bytes count as
moving when the node's machine acknowledges them.

## Late ranks

Each step goes by its own fill timeout. A missing rank's time starts again with each of its puts of this step or an earlier
one. Otherwise it runs as follows:

| The rank | Its time runs from |
|---|---|
| Is lost | Its last renewal. If no writer has put to the step, or one that opened after that renewal has, then from the step's declaration at the earliest |
| Has begun the step | Its last put. While other ranks put, it has at least 2 s |
| Has closed, since the stream was last reopened | When the step got room, or when the stream's last writer ended while it had none |
| Is in any other state | The step's last put by any rank, so that a program may put its ranks in turn |

A put to another stream holds its client's ranks up if it takes 100 ms or more, or is refused for lack of room. The time
since such a refusal is given back once the writer tries that step again. None of this excuses a rank that has gone on to a later
step. A client cannot tell which of its threads wait for each other, so one that is always in such puts hides a writer
whose thread has stopped.

Sluice aborts an unfinished step by itself only when nobody can want it. All of these must hold: its only remaining
consumers may [skip](../../docs/subscriptions.md#skipping), a later step exists, and a missing rank is putting a later step or
has completed one.

If every consumer releases a step while it is being filled, it is freed once it is complete.

A stream always waits for rank 0 before it closes. If its last step was discarded unfinished, it does not wait for other
ranks that never opened.

## Leases while nodes are down

If a client's gateway misses an answer or has no leader, the client renews its lease through all voters until it has
found another gateway. So a running client that can reach the voters keeps its lease.

It does the same when the thread that is working on a call stands still for half a second, as on a crowded core. The rank
is then not lost, but a step that waits for it still becomes incomplete after the fill timeout.

While some node is silent or dead, readers and writers get 0.5 s more for that, plus 0.2 ms for each client of the
cluster, since they take turns. The second part is at most 4 s for each such node, unless those are over a quarter of
the nodes.

A large cluster also waits longer before it gives up on a reader or a writer. It adds 2 ms for each node, and 10 ms for
each MiB in the ledger, not counting the pages of a deep backlog. The wait for a silent node grows only by what that sum
has over 2 s. [timeouts.h](../../src/node/timeouts.h) derives these times.

## Two readers of one consumer

A stream notes the last four steps that each consumer has opened and released. A reader sees them at each `Next` and each
release. It is fenced if it has not had one, and no earlier reader had opened that by its first call.

A script has no memory, so the stream notes that one has opened a step as the consumer, and whether a program has read and
released one since that no script had opened. That lasts until `sluice confirm`.

## Who is told of a rewind

If several `Next` calls wait on one reader, they take turns, oldest first. Of several opens that are under way, the
first that the program waits for is told of a rewind. The others open nothing until it has taken that result. Meanwhile
`Done` is true of them all, and it may turn false again for those that are not told.

A rank that a group gains before it reads on is told as the others are. So is any group whose record may have been
[lost](recovery.md#streams-that-the-cluster-does-not-know).

A new reader's releases get `rewound` until it has called `Open` or `Next`, or until an earlier reader of the same
consumer has opened a step of the new attempt.

## The bounds on a stream's past

A stream is finished when it has no step, and is closed or has no live writer. Once streams take about a tenth of the
ledger's memory, those that finished longest ago become dormant. Of its ranks, a dormant stream keeps only which have
closed, detached or been lost. It takes 128 bytes if it ended as another stream did, and otherwise about 800. Dormant
streams may take an eighth of each node's arena.

| What | How much is kept | What happens past that |
|---|---|---|
| Puts, to recognise a repeat | Those of the last 3 freed steps, unless the stream is dormant or the ledger needs their memory, and a hash of each rank's latest sealing put | A repeat gets `already_freed`. A new call that repeats that sealing put may get either answer |
| Which freed steps were aborted, and which were given up | The highest 4,096 of each, unless memory is short | Those and all older freed steps report `too_large` |
| Gaps in the numbers of freed steps | Any number of evenly spaced gaps, and the highest 4,095 others, unless memory is short | The same. The numbers in older gaps cannot be declared |
| Steps that a group gave up, of which some of its ranks have yet to be told | The highest 256, and about 256 more for each group. Evenly spaced steps count as two | Such a rank's `Next` gets `too_large`, until it releases the step that the error names |
| Failed opens of a closed stream | 64 at once | If their processes exit, they count as lost producers |
| Consumer groups | Those that subscribe or have yet to be told of a rewind, and the 256 others that steps named last | A rewind of steps that an older group had reached fails with `too_large`. At the end of the stream, such a group's reader gets `invalid_argument` if it has had no step |
| Groups that have read steps and then unsubscribed | 256, first of all those that have yet to be told of a rewind | Another that returns counts as new, and is told of no earlier rewind |
| Rewinds | The last 256 | A writer from before them may be told too early a step. A consumer never discards more than it must |

Memory is short only if those lists, of all streams together, take over a quarter of the ledger's own share, at 144
bytes an entry. The longest are then cut to one length, of at least 8.

A client remembers the last 1,024 streams that it has met, so that it can tell a cluster that has lost them whole. It
keeps a summary of all earlier ones in 1 MiB, and starts another after each salvage. After such a loss, a client that
has met a million streams mistakes one new name in 50 for a lost one.
