# Loosened tests

A review of the changes between 0.3.0 and 0.4.0 found thirteen places where a test had been deleted, widened or taken out of CI, and four rules of an outside checker that had been narrowed without good reason.

| What was loosened | Now |
|---|---|
| Two tests of a late rank with small puts were deleted | Restored: `Promise.AlsoIfItsPartsOfLaterStepsAreTooSmallToMakeUpForThat` and `Promise.AlsoBehindRanksThatRunSideBySide` |
| The history excused a step that a cut-off abort destroyed | [Fixed](bugs/failed_abort_destroys_durable_step.md), and the excuse is gone |
| It gave a restarted rank up to 8 s | [Terms add up](bugs/elections_hold_restarted_rank.md). The rank has 2 s in which there is a leader. Time without one cannot count, since nobody could hear the old writer then |
| `refusal_of` repeated a call that was `unavailable` | It fails on that |
| The real test of a short put left CI, and its neighbour got 3 s | Both have their limits, and run alone |
| Three tests waited for the ledger's copy before a power cut | `test_power_cuts_before_copies.py` has cases without the waits |
| The history's producers always put a first step | They may close without one again. See below |
| A lost stream's reader was not checked | It must get `data_lost`, or hear of the doubt |
| A test expects steps in memory to be lost with most voters | It stays, as a stated limit: the loss is past the parity, and is reported |
| Repair had 60 s for 5 | It has 5 s, and runs alone |
| Tests of copies used one thread | Each thread's bytes in flight were already bounded. A new test moves 160 MiB on the default threads, within half of that. Views of 64 MiB took at most 17 MiB in 32 puts |
| A thin read was repeated until it was cheap | Only while a node is shunned |
| One missed poll was an outage, and the tie test checked no exit code | It is one only with a fault or an election. The tie test wants its gets refused |

| The narrowed rule | Now |
|---|---|
| A worker's stream ended before its dropped step | [Fixed](bugs/worker_ends_with_its_dropped_step.md) |
| Quotas were not judged during a fault | [Fixed](bugs/repair_passes_quota.md) |
| `incomplete` was late after an election | [Clocks are handed over](fill-clocks.md), also [between quick elections](bugs/quick_elections_hide_dead_rank.md) |
| A repeated put is `unavailable` while more nodes recover than the parity covers | [Open](bugs/repeat_waits_for_repair_of_other_step.md). Only that put's own nodes count. The ledger cannot know which fragments a recovering node still has, and success would vouch for bytes that may be lost. Asking the nodes was not built |

Two more were loosened while those were mended, and a later review found them.

| What was loosened | Now |
|---|---|
| The search for needless waits ran 40 seeds under sanitizers | It runs all 400, in 20 shards |
| Beside unread closed streams, its readers that keep two steps open declared a window | Those plans run both ways. That [found a bug](bugs/one_open_step_gets_no_advice.md) |

## A stream with no step

With producers that close at once, the history broke a rule in one of its first two runs: a reader got `end_of_stream` after one rank had closed, and before the others had. Only a step says how many ranks there are, so the cluster cannot know better.
After a salvage, such a stream also gives `data_lost` once, since it looks just like one whose steps were lost. The check allows both, but only for a stream that never has an acknowledged put.

## Failures that were seen once

| Failure | Outcome |
|---|---|
| No tie arose | [Its probable cause is fixed](bugs/late_voter_misses_its_round.md) |
| Up to 19 of 1,548 tests failed under injected delays | Later rounds failed about 1 in 100, and [each of the last round's is traced](tests-that-fail-now-and-then.md#one-slow-disk) |
| Spill files vanished while a salvage waited. A released step came back. A running rank was called lost. Parts of an archive stopped after a rewind | Each has a fix for an inferred cause, and a test. None has recurred |
| A cluster stayed unprotected with earlier copies of its ledger put back | Not traced. Its test no longer puts copies back, and restores from older folders have since been fixed and tested in `tests/bugs/recovery` |
| A client left a live gateway, in 1 run of 60 | Not traced further. Leaving is a guess that now costs nothing, and its test is back in CI |
| A dead rank was reported after 5.3 s, where 4 are allowed | Its control threads were being held. The test keeps its limit, and runs alone |
| A stopped writer's process vanished | Not traced, and it has not recurred |
| `LossyLink.CostsTheLeaderItsLead` had 45 steps for 46 | Not traced. It is simulated, so it passes or fails for good on each commit |
| A host's ranks lagged for minutes in the run of 2 TB. A step stalled for 21 s among 4,096 readers. A repair of two million fragments did not end in 3 minutes | Not tried: they need many machines |
| Seeds 122107 and 307964 of earlier commits | Not traced |

## Planted bugs

Ten of the simulator's planted bugs no longer applied. All were mended, and each was seen to be caught. `ignore-the-names-of-runs` was missed at first, because a step of two runs now also waits for repeats. It takes out both guards.

## Changes on the way to 0.7.0

A model that had written none of these read them again.

| Change | Verdict |
|---|---|
| The simulator's subscriber lets a lone reader's opened step be skipped | As strict, for the new rule. A group of several ranks still may not skip what it has begun. A skip under a lone reader that is at work fails its get, and one after its release has begun is now refused too, which it was not by name before. It does not ask whether a put needed the deserted step's room. `ADesertedStepGivesWayUnlessRanksWouldSeeDifferentSteps` pins which steps may go. The planted bug `skip-an-opened-step` is still caught, at seed 31 |
| The history's checker passes the skip of a deserted step | As strict. It excuses only the one step that was open when a lone reader subscribed again, and a later `next` of that step ends the excuse. Its own test refuses the skip for several ranks, and after a release |
| `test_drawn_legs` draws no "close and fail" after a short record, and follows no advice about half a record that a failing program closed | Narrower, in a test that is new in this release. No check of values or of survival has changed. The first leaves out a case in which the program's record is saved by design, so no drawn leg covers it. The second concerns only advice: that leg's steps and rows are still compared |
| `test_late_comers` expects one masked row where it expected two rows for a period | As strict. It still compares every count and mean exactly, and now also the row that is set aside |
| `test_reordered_repeat_freezes_every_node` bounds a control thread's CPU, where it bounded another stream's wall time | Stricter for this bug, and narrower otherwise. The 1.5 s now covers all the repeats together, each must succeed, and an unfinished step is a second case. But no other stream runs, and only node 2 is measured, so a hold that costs that thread no CPU would pass. The new form failed on a half-done fix, and was not run against 0.6.0 |
| `test_returning_node_takes_snapshot_before_freeing` lost its mark | Stricter, since it must now pass. Its body is unchanged |
| `Batches.TheySucceedThoughTheirStepIsForgottenBeforeTheAnswerComes` also stops its sweep once a node has the step complete | As strict. Every assertion stays, and the loop still ends only after a step was forgotten before its answer came |
| The checker of restarts allows an attempt that leaps | Looser than the new rule needs. A step that was put after a rewind may have any attempt from 10,000 up, if any disaster came before it was read. That disaster need not have touched the ledger, nor have come before the rewind. The number is not compared with the one that the rewind gave, and no leap is demanded. Histories with no disaster, and the checks of bytes and of words of loss, are as strict as before. To close the gap, record each rewind's answer, and demand that number |
| `test_no_other_process_finds_a_shorter_file` was replaced | The replacement is stricter. But the refusal in `CheckNothingIsWithheld` can still be reached, and no test has its message now |
| `test_join_calls_unused_numbers_lost` was changed | It has the same expectation. If the disks know all, it now passes without using `spared_before` |
| `test_reconnected_program_waits_for_itself` was split | As strict. It was read, and not run |

A second reader judged three more changes. `put_asks_a_dead_node_again` is slightly looser, since it excuses connections made before the verdict is read, but still fails on release 0.6.0.
`FixedPartsTest` drops only a second reboot that no promise covers. The model of batches is still exact, but calls the product's `CheckOwner`, so it does not judge fencing by itself.
