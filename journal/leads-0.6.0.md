# Leads after the fixes of 0.6.0

Each fix was given to a model that had not written it, for about half an hour. What those found and fixed is in [bugs](bugs). This is what they, or the fixes' authors, saw or suspected and did not settle. None has a test.

| Area | Lead | Evidence |
|---|---|---|
| Readers | A job of a new size that starts with its model gets `conflict` at the backlog. The gateway could deal for it instead | Seen |
| | The simulator and the history check never change a declared group's size. `GroupHistories` does, without imports or reboots | |
| Writers | `SLUICE_RUN=x` inside `sluice run` leaves the outer name in the variables that launchers forward | Reported by the tester |
| | A new run whose one put both repeats an unsealed box and seals gets `conflict` | Reported by the tester |
| | A rerun's sealing repeat scans its step's puts, which is quadratic | Not measured |
| | A put past `expected_bytes` no longer declares its step, so a sole writer that ignores the error and closes ends the stream cleanly | Reported by the tester |
| Recovery | A node whose flash hangs cannot exit, now also if it was not spilling | Seen |
| | The simulator accepts any `conflict` from a close, once some repeat was refused as lost | By reading |
| Imports | With `--skip-gaps`, or if its first number is free, another run's folder still brings its record | Reported by the tester |
| | A restore after a salvage exits with 6 for a stream that only ever had subscribers | Seen |
| Archives | After a reboot of all nodes, an archive of every third step was told of a loss from a step that it had released | Seen once, not traced |
| ADIOS2 | A reader of a group that was declared with two ranks is advised to give `ranks`, which it cannot | Seen |

## From a second reading of the latest fixes

None of these has a test yet.

- **While the thread that keeps the leases is itself held up, nobody renews,** and a live rank can be called lost. That is the starved rank's bug. `HeldThread.CostsTheLeaseIfItIsTheKeeperAndIsBlocked` shows it for a keeper that is blocked. For one that waits for a core, [its neighbours now renew](starved-hosts.md#leases).

## From 30,000 new seeds

These ran at 1df479b5: 14,000 from 63000000, 8,000 from 63100000 with `--racks`, and 8,000 from 63200000 with `--racks --lost-voters`. Seven failed. The checker raised no wrong byte, and no loss that the faults do not explain. The last four rows are all that failed of 19,200 more seeds, from 64100000 on, which ran as the fixes were made: 5,500 plain, 3,500 with `--racks`, 9,400 with `--racks --lost-voters`, and 400 each with `--small-steps` and `--cards 3`.

| Seeds | What was seen | Outcome |
|---|---|---|
| 63002734, 63011582, 63103299, 63105281, 63207584 | A seal got `cancelled` for ever | [Fixed](bugs/dropped_draft_blocks_seal.md) |
| 63001975 | A repair was stuck, though a node had room | [Fixed](bugs/repair_trusts_the_ledgers_room.md) |
| 63102775 | A consumer was retired, and came back after a rewind. A step that it opened by number had been aborted | The checker was wrong |
| 64200678 | A subscriber left and joined again, and was not told of a step that had been aborted before | The checker was wrong |
| 64200518 | An operator could not go on with one node | [Fixed](bugs/lone_survivor_cannot_remove_nodes.md) |
| 64302645 | Steps waited for a rank that had been retired | [Fixed](bugs/first_step_ends_retirement.md) |
| 64501607 | A step in doubt outlived its release, and then a reboot | The checker was wrong |

The checker knew only the operator's aborts. But the leader aborts an overdue step that no group has to have, and tells the groups that it has then. The checker now
notes when an unfinished step leaves the ledger so. It excuses only an open of that step by number, and a group that joined afterwards. That the step was free to go is
checked as before.

A handle from before the voters were given up releases nothing, since its step's number may by now be another's. Its reader then hears of the doubt, and gets the step
again. The checker expected that, but also counted the release as made. It now counts only releases of later handles.

### A second reading of those changes to the checker

| Change | Verdict |
|---|---|
| An open by number may get `aborted` after the leader's abort | It stands. The rank must still have released the step, given it up or been retired |
| A subscriber need not hear of an abort from before it joined | It was too wide. It also excused a group that held the step, if the abort came before the answer to its `subscribe`, and one for which every step waits. Both must be told again |
| A release by an older handle is not counted | It stands. The step is still due to that reader, and must come after the news |

The manual had lost its one sentence on the leader's abort, and said that lateness deletes nothing. It has the rule again.

Seed 65100265 with `--racks` called a repair stuck that was under way. Six racks were lost in turn, each as soon as the last was repaired, and the check came 100 s after the
first and 7 s after the last. A full ledger had room for one of ten catalogs at a time, for 2 s each, so every repair took some 20 s. The check now comes no sooner than 50 s
after such a loss. No repair has more than 100 s, as before, and that seed's ends after 20 s with all steps still held.

That was the only failure in 20,400 more seeds, on five successive builds: 9,400 from 65000400, 5,600 from 65100000 with `--racks`, and 5,400 from 65200000 with
`--racks --lost-voters`. The leader aborted a step in only 2 of the 15,600 runs with the narrower check, so that check is seldom used.

On real processes, 240 random histories mixed dropped drafts, failed started puts, repeats in other cuts, conflicts, rewinds, new writers and lost steps. 100 of them sealed,
and none left a hole that its caller had not been told of. A lone survivor went on, ignored an older handle's release, kept a retirement, and came through a reboot.
But if it had restarted without a quorum, `sluice recover` listed steps as lost that it then kept whole. Such a node's memory is unchecked, and the command now says so.

## From 6,000 new seeds of the search for needless waits

Of seeds 20000 to 25999, three failed. In 20802 a reader kept two steps open behind a full ledger, and the put's refusal did not advise `open_steps`. It now does.
The other two are not traced, and have no test:

| Seed | What was seen |
|---|---|
| 24118 | A step that needed at most 24.9 MB waited, though 25.2 were free |
| 25605 | A new stream's first step, of 14 MiB, waited beside an abandoned step of 51 MiB, though 35 MiB were free |

Of 2,000 more, from 900000, one failed, also on e1cc6f5b, and is untraced. In 901610, during a drain, a node has 31.8 MB of fragments and 4.9 MB of records: 1.5 MB more than its memory and the ledger's overdraft allow.
