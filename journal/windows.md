# A window and a cap for each stream

**Problem.** Admission had 15 documented cases, and guessed how programs are written. [No guess serves every program](undeclared-needs.md), so three kinds of put waited for ever beside
free memory. And its claims were no guarantee: while any stream's oldest step waited, no other stream got a second one. A stopped reader and a waiting newcomer
took a healthy stream from 96 steps in 10 s to none.

**Choice.** Each stream has a window, which it declares or which one function estimates. A step is admitted if it fits its window, or fits under its quota in what all windows
and the reserve leave. [The manual](../docs/admission.md) has the rule.

## Allowed, and granted

A window cannot simply be subtracted from the free room. A newcomer's may not be there to subtract, and it then counts against everyone, which was the old fault. So memory is dealt twice.

| Deal | Against | Binds |
|---|---|---|
| Allowed | The empty cluster | Backlogs, which leave all of it |
| Granted | What is free now, earlier grants first | Every other stream's step |

A window is a list of parts in order of precedence, so that it can shrink where memory is short: one step, a second that is needed, a second that is merely useful, and so on. Only one number is stored for each stream.
While memory is plentiful there is no deal, and a running sum shows that.

| Option, judged on paper | Why not |
|---|---|
| No stored grant, and seniority among streams | A stream whose steps grow a little either takes its juniors' windows, or loses its own |
| Size a window by the last admitted step | A newcomer's first step goes into the reserve, and its second then competes with windows that are really there |
| Grant a waiting window bit by bit | It would gather the whole reserve, and keep out small newcomers |
| Let an oldest step take any window | Many unread streams of one step would end every guarantee |
| Never shrink an estimated window | Where memory does not hold a step of every stream, the last to come would never have a turn |
| Count a window in places, not bytes | Steps on flash would keep their places, and a stream with memory for one step could not get ahead |

## What the tests of 0.3.0 said of it

They were run unchanged first. Five of the 44 scenarios failed on the first version, and all pass now with no edit. These patterns changed:

| Test | Now |
|---|---|
| `Promise.AlsoIfItsPartsOfLaterStepsAreTooSmallToMakeUpForThat`, `Promise.ButRanksThatRunSideBySideAreStillHeld` | They need `puts_per_rank`, or get `too_large` that says so. `Promise.ElseItMustDeclareThem` replaces them |
| `test_unforeseen_open_steps_wait`, which had always failed | It needs `open_steps`, or gets `backpressure` that says so |
| `RepairRoom.OnASmallHostLeavesRoomForLargeStepsToFollowOneAnother` | Its third step needs `open_steps`. A backlog now yields to what a small host can repair |

No other test of `tests/bugs/room`, and no seed of `RoomTest`, needs a declaration.

## What went wrong on the way

The test that writes steps in any order found most. It usually runs 500 seeds, which was too few: 0.3.0 itself deadlocks at seed 2817. These are its deadlocks with no flash.

| Version | Deadlocks | Seeds |
|---|---|---|
| 0.3.0 | 1 | 6,000 |
| A gap is a part that nothing fills | 1 | 500 |
| Earlier steps fill it, so that a stream cannot grow by one gap after another | 28 | 6,000 |
| And a started stream's oldest step goes before others' third steps | 6 | 6,000 |
| And only a stream's own gap may lie in the reserve | 4 | 6,000 |
| And only if the reserve also holds the others' first steps | 2 | 10,000 |
| And a grant counts all that the stream fills, not only its allowed parts | 0 | 15,000 |

The last was the real cause, and I found it last: a part that was allowed, then not, then allowed again, took the gap's grant with it. I did not go back to see whether the three changes before it are still needed.

New tests, which sweep the size of a newcomer, found three more:

- Two waiting newcomers' second steps pushed a running stream's out of the allowed set. Granted parts now come first among equals.
- Their first steps did too, though only a backlog's releases could have let them in. Such a step now shrinks no window.
- Newcomers that used up the whole reserve cost others a few percent of their grants, since steps fill nodes unevenly. They now leave an eighth of the reserve.

On real nodes, `test_k27_repair_takes_promised_room` then stalled. Closed streams of one step each counted as backlog, so another stream kept a second step where memory held only one of each. An ended
stream's oldest step now counts as its first. That fix made replicas differ in 20 of 1,000 simulated seeds: loading a snapshot cleared the grant of a closed stream, which a deal had just stored.

## The two errors

A put cannot tell a reader that is slow from one that waits for it. So the errors are given only where a declaration would have helped.

| Error | Sign | If the sign is wrong |
|---|---|---|
| Declare `open_steps` | One consumer has all of two or more earlier steps open, the step would fit but for a backlog, no flash is free, and that has lasted 5 s | A reader that prefetches gets a retryable error early |
| Declare `puts_per_rank` | The step and its stream's later unfinished steps have stored more than the cluster holds | It cannot be, unless the late rank finishes those steps first |

A new stream behind a full backlog gets no early error. That is also how a job looks that starts while another's backlog is read, and a step there may take 25 s. Its message says what to do.

## What it had passed as a patch

| Check | Result |
|---|---|
| The ledger's tests, the scenarios, the 14 admission tests on real nodes, and the 49 of `tests/bugs/room` | All pass |
| The simulator, seeds 1 to 3,000 | None fails |
| Steps in any order, 15,000 seeds with no flash and 15,000 with a little | No deadlock |
| The stopped reader and the newcomer, on ten nodes of 256 MiB | The healthy stream made 89 steps in 10 s before the newcomer, and 90 beside it. One run |
| The staged tests, but for those among 1,000 nodes | Three fail, as they do without the patch |

`LossyLink.CostsTheLeaderItsLead` failed with the patch on one earlier commit, with 45 steps for 46, and passed without it there. On a later commit it passes with it. The cause was not found.

The C calls, the Fortran arguments and the ADIOS2 setting `OpenSteps` compile, but no test declares a window through them. The ADIOS2 tests, the history check, the sanitizers and most other families of
`tests/bugs` were not run with it.

## Not done

- Windows themselves may still exceed what a small host can repair. Only backlogs yield to that.
- The ledger's own room keeps its seven classes, and a declared window reserves none of it.
- A step that outgrows its reservation takes the difference from the free room, and then from grants in their order. It can take another stream's second step.
- A deal walks all streams, and all steps of a stream that has a quota. It is made only while memory is short, or for a stream with a quota. Its cost was not measured.
- The ensemble of 155 streams has run only on the ledger alone, with one rank each, and no stall was measured.
- The code grew, from 1,630 lines to 2,400 with the quotas. The guesses now sit in one file, but dealing takes more lines than the claims did.

## What a second reader found

Eight random series of 100 s, with five streams, changing quotas, rewinds, kills and reboots, lost nothing. These were mended:

| Case | What happened | Now |
|---|---|---|
| A put waited only for its quota | Other streams went to flash, with 95% of memory free | Only streams under that quota are spilled for it |
| The producer of a declared window died | A backlog took the window, and the restarted job waited | A declared window outlasts its producer |
| A quota was lowered below a waiting step | It waited for ever | `too_large` |
| A reader kept more steps open than were declared | The put waited to its timeout | It is told what to declare |

A step whose undeclared small puts outgrow its reservation can pass its quota, by 39 MiB under a cap of 30 in one case. Refusing its last puts would break the promise that an admitted step can be finished, so that stays.

## Nodes that fill unevenly

The sums take nodes to fill evenly, and two waits without end came from that.

| Seen | Cause | Now |
|---|---|---|
| Seed 11 of `RoomTest`, after other changes had shifted its timing | Tiny puts filled five of ten nodes. A stream's oldest step gave its room up in that shortfall, and with no put yet it had to queue like a newcomer | It gets its room back as a step with puts does |
| A late rank's undeclared small puts hung in 1 of 12 runs | Thirteen nodes were full, and one had 17 MB free, so the sum said that the put would fit | It is told what to declare if no stripe fits and no other step could be released |

That last refusal leaves each node its slack, so it could come for a put that would have fitted. One simulated run in 5,000 met this, on arenas of 32 KiB with two nodes that started late.
Without the refusal, its put succeeded 13 ms later. Judging by the last byte could bring the endless wait back, so [the nodes are now asked first](bugs/put_that_fits_called_too_large.md).
