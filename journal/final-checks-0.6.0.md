# The final checks of 0.6.0

A model that wrote none of Sluice listed its promises, recorded what real clients sent and got under load and faults, and checked the record.
All of it ran on one machine of 32 cores, which other work kept at a load of up to 450.

## What the history check lacked

[It](../tests/history/README.md) judged the five promises well, but could not have failed for most of what is new in this release.

| Gap | Now |
|---|---|
| It made started puts and drafts, but nothing showed that any left as a batch or a bundle | The client marks those in its timeline, and the record counts them |
| No stream had thin gets that queue, so no carrier was ever struck | Twelve readers share a link of 300 Mbit/s. One load in 20 has its carrier killed or stopped as it begins |
| It knew no racks | Victims are whole racks whenever the status claims that cover. They are also powered off: silent, and back without memory or disks |
| No program wrote netCDF, and only one process that played all ranks was ever rewound | Models run in legs, with a process for each rank and other values in each leg |

A leg restarts at the last step that `nc_sync`, `nc_close` or a seal acknowledged, or a little before it. So one leg is right for each step in the end, and every reader and the archive must have just that.

## The promises

The names are those of the checks. "Second" is another checker, which shares no code with this one and is not part of the project.

| Promise, and where it is made | How it was checked |
|---|---|
| A get follows every seal, and gives exactly the bytes put (the brief, [guarantee 1](../docs/guarantees.md)) | `opens_follow_all_seals`, `gets_return_what_was_put`, `gets_keep_to_their_memory`, also for batched puts and carried gets |
| A step never mixes attempts or runs. A new writer fences the old ([runs](../docs/runs.md)) | `readers_end_with_the_last_legs`, `discards_never_mix_attempts`, `steps_have_one_run`, `fenced_writers_are_refused`. Second: two live copies, named and not |
| An acknowledged put survives one host, two with `--parity 2`, a rack with `--survive rack`, and the killing of all nodes (guarantee 2) | `answers_are_allowed`, `each_step_is_delivered_once`, `cover_is_as_promised`. More is wiped the moment that the status claims cover |
| A rack's loss costs no quorum, and its cover returns ([clusters](../docs/cluster.md#racks)) | `everything_finishes`, and each fault waits for that cover. How long calls stall meanwhile is not judged |
| Durable steps survive reboots. A larger loss is reported, and no released step returns ([recovery](../docs/recovery.md)) | `restarts_lose_nothing_in_silence`, `only_lost_steps_are_shown_lost`, `one_founding_serves`, also with racks. Second: reboots during repairs and drains |
| A step is freed only after all release it, and then is. Retries count once (guarantee 3) | `freed_only_after_all_release`, `retries_agree`, `retries_are_counted_once`, `everything_finishes` |
| Pressure only delays. A step that is filled or read stays in memory. A late rank finds room (guarantee 4) | `queue_limits_hold`, `filling_steps_stay_in_memory`, `open_steps_stay_in_memory`, `late_ranks_find_their_room`, with flash and without |
| No second copy, and a node keeps within `--memory` | `steps_are_stored_once`, `nodes_keep_within_their_memory`. Clients' memory is not measured |
| A dead producer gives an error that names it, in time, and a live one does not (guarantee 5) | `readers_hear_of_missing_producers`, `readers_hear_of_lost_producers`, `incomplete_names_the_missing`, `only_silent_producers_are_lost`, with 3 s of slack |
| Calls keep their timeouts, and give only the errors listed ([rules](../docs/model.md)) | `calls_keep_their_timeouts`, `retryable_errors_come_at_the_timeout`, `errors_have_a_cause`, `whole_group_hears_of_a_give_up` |
| Readers are told of each rewind, also across their own restarts | `readers_end_with_the_last_legs`, `restarts_lose_nothing_in_silence` |
| A draft's arrays are free when `add` returns, and saved at its seal. Each started put has its own outcome. A restarted rank may repeat them ([many calls](../docs/many-calls.md)) | The streams `piecewise`, which clear that memory at once, and the legs `calls`, which repeat only the puts that fail |
| A record is saved when `nc_sync` or `nc_close` returns. A crash delivers no part of one. Overwriting rewinds, and appending goes on ([netCDF](../docs/netcdf.md)) | `legs_fail_only_when_killed`, `readers_end_with_the_last_legs`, through netCDF 4.9 and PnetCDF |
| `sluice run` exits with 0 only if every record is saved. The archive shows whole steps, and drops exactly those rewound | `archives_have_the_last_legs`, after each launch, also through reboots of every host |
| Each step is finished by one worker, and the stream ends after all are ([workers](../docs/workers.md)) | `each_step_is_done_by_one_worker`. Subscribers: `subscribers_miss_nothing_in_silence` |
| Nodes join, drain and are removed without loss. No command deletes a step unasked | `nodes_come_and_go_as_asked`, `drained_nodes_leave_nothing`, `nothing_is_deleted_unasked` |

These are not in the record, and have only their own tests:

| Promise | Why not |
|---|---|
| What a real power cut leaves | A reboot here keeps unsynced writes, so a missing `fsync` does not show, in a node, the archive or a stub's notes. The simulator has that for nodes |
| `recover --gone` and steps in doubt; export, import and restores; upgrades | No fault of the record does those. Late mounts are in `history.mounts` alone |
| Workers' limits, and `sluice work` | The recorder's workers have none |
| netCDF's tiles, rules, `--keep-files`, files that are created again, parallel netCDF-4, reading through the layer, and the archive's means | The legs have one file, which they reopen |
| Fortran, C and ADIOS2; security; metrics; thousands of ranks; speed | The record has only C++, Python and the command, on one machine |

## The counts

Each round is twelve runs, three of them the second checker's, with 5 to 12 nodes. They were of 150 s at 52b3f387, of 75 s at 314b9aa3, and of 180 s at 3af8e6b5, which has the release's final code.

| | 52b3f387 | 314b9aa3 | 3af8e6b5 |
|---|--:|--:|--:|
| Calls, without the legs' | 581,220 | 424,561 | 783,431 |
| Faults of nodes and links, with those that follow on another | 351 | 191 | 402 |
| Of a whole rack; the leader's | 61; 37 | 37; 23 | 85; 53 |
| Racks powered off; the leader's | 6; 3 | 3; 1 | 11; 8 |
| Started puts; adds to drafts, saved from C++ | 84,657; 62,048 | 51,215; 40,222 | 121,792; 92,697 |
| Ranks' steps that Python saved by drafts; by started puts | 2,934; 5,497 | 1,612; 2,999 | 3,948; 3,984 |
| Batches; bundles | 23,556; 7,489 | 13,796; 4,315 | 33,236; 10,903 |
| Loads; gets that were carried | 1,252; 1,606 | 1,043; 1,519 | 2,282; 3,248 |
| Carriers killed; stopped; riders stranded | 29; 53; 84 | 12; 39; 53 | 44; 78; 125 |
| Legs of netCDF models; of those, crashed or cancelled | 158; 107 | 107; 71 | 208; 136 |
| Ranks' syncs; closes that returned | 1,420; 68 | 1,145; 61 | 2,714; 120 |
| Their readers' gets; rows of archives compared | 3,682; 4,136 | 2,821; 3,133 | 6,429; 6,577 |
| Legs' readers told of a rewind; of a loss, after reboots | 1,044; 276 | 511; 227 | 278; 60 |
| Rewinds by the recorder | 522 | 268 | 674 |
| Doctored records; rejected | 166; 161 | 166; 166 | 163; 163 |
| **Broken promises** | 0 | 0 | 0, and one report below |

## What was reported, and traced

All but the last came from earlier runs. None was a fault of Sluice.

| Report | Cause | Change |
|---|---|---|
| Two of 6,400 workers' gets had "bytes that were not put" | A cell of one byte was put with the fill value, which the check took out of the get but not of the put. The bytes were right | It compares as the other checks do. A second reader found it as strict |
| A restarted rank's repeat got `already_freed` | It went back four freed steps, and [three are remembered](../docs/limits.md#what-a-stream-remembers). The harness had read its progress before killing it | It reads that afterwards |
| A drain was refused | It would have left two racks, as the message said | The harness first adds a node |
| The second checker's puts were refused, and two unnamed copies mixed a step | It was older than [named runs](../docs/runs.md), and both copies were threads of one process, which is now one run | Its ranks have a name, and its copies a process each |
| In the last round, the second checker said that a short stream had ended wrongly, and so failed one of the twelve runs | Its reader waited 40 s for a step that nobody would put, and the checker wants the last error to be `not_yet`. That call ended 1.5 s into a reboot of every node, and rightly gave `unavailable`. The stream's one lost step had been reported, and its others read | None, and the run was not repeated |

## Whether the checks can fail

`history doctor` changes each real record: a get of a discarded leg, a rewind in silence, a short archive, a wrong byte of a draft, and so on.
The five that passed in the first round were all in a run with reboots. Two changed a file's length just after a disaster, which breaks no promise, and the doctor now picks another moment.
Three showed a check to be too lax: after any disaster, a reader's `data_lost` was excused for ever. Now it is only until that reader gets a step of a later leg, and that record still passes.

Three faults were also [built into Sluice](trials/faults-for-the-history-check.patch):

| Fault | Found |
|---|---|
| A carrier gives its riders one another's bytes | 533 times in 45 s |
| `nc_sync` does not wait for the last put | At the first crash: the next leg was refused, since a record was missing |
| A bundle that timed out is called saved | **Not in 195 s** of `piecewise`, which repeats all of a step's puts after any failure. So the legs now hurry some puts, and repeat only those that fail. That found it in 45 s, as a seal that the client refused |

## Seeds, and the whole suite

At 3af8e6b5, 11,000 new seeds passed: 4,000 from 66000000, 4,000 from 66100000 with `--racks`, and 3,000 from 66200000 with `--racks --lost-voters`. The aim was 50,000, and the cores ran out.
[The seeds of earlier builds](leads-0.6.0.md) found a failure in about every 8,000, so more would probably find another.

`.ci/run` passed there in a fresh clone, in 40 min 30 s, with those seeds and the record beside its first third. The seeds that it leaves out under AddressSanitizer passed at e1cc6f5b, and so did `make portable`. Neither was repeated.
