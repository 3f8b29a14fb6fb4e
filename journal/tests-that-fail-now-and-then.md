# Tests that fail now and then

**The problem.** Three full runs of nearly the same code failed two tests each, and never the same two. One run has about 7,000 tests, of which some 800 start real processes. Mending only what had just failed could not converge.

**Method.** The suite ran on the newest commit again and again while other work went on, at a load average of 50 to 190 on 32 cores. A round costs about 6,000 core-seconds. For each failure, the scenario
was cut down to its first doubtful step, and run 24 to 40 times at once with its logs and every status kept. That takes about a minute, and settled more than reading did.

| Failure | Cause | Whose fault |
|---|---|---|
| A 64 MiB node passed its memory | [Heap and code pages that were kept](bugs/smallest_node_passes_its_memory.md). The first guess, two uncounted buffers, was wrong | The product's |
| An upgrade lost a step in memory | [A voter showed as `up` before it had the log](bugs/returning_folders_cost_steps_in_memory.md) | The product's |
| Files vanished while a salvage waited | Probably [compaction before the node had joined](last-checks.md#seed-2962-on-the-way-to-040). Only the simulator reproduced it | The product's |
| No tie arose between two ledgers | [A voter missed its round](bugs/late_voter_misses_its_round.md): 2 of 32 trials, and 0 of 80 after the fix | The product's |
| A step was not on a rebuilt node's flash | The test waited for `protected`, and relied on `durable`. In 6 of 24 trials the second status that said protected still had steps on their way to flash | The test's |
| Two tests found a ledger's copy on disk empty after a power cut | They cut the power straight after a put, and the copy is written behind. This is inferred from their logs | The tests' |
| A rank that had been paused was still lost after it woke | It woke in an outage, so it could not renew its lease. The check allowed it 3 s, outage or not | The check's |
| A running rank was called lost, once, under the thread sanitizer at a load of 100 | Its last renewal came as a put began. [A held turn of the loop stopped renewals](renewing-through-voters.md#a-turn-that-is-held). A test proves that this loses the rank. That it happened in that run is inferred | The product's |

**What it taught.** Half of these were bugs, so a rare failure is no reason to suspect the test. The tests' own faults were all of one kind: before a power cut, they waited for a weaker state than the one that they relied on.
`protected` speaks for one more loss. Only `durable`, or the bytes in a node's copy of the ledger, speaks for a power cut.

| Option | Why not |
|---|---|
| Repeat a failed test once | It would have hidden all four bugs |
| Run fewer tests at once | The races are tenths of a second wide, and show on an idle machine too |

## Making processes late on purpose

Waiting for failures finds one a run. So a small preloaded library delayed the start of programs and threads, and now and then slept in a thread that returned from `epoll_wait`, `poll`, `sendmsg`,
a sleep or a condition variable. Each round ran once, on a release build, 24 tests at a time, at a load average that was mostly 100 to 250.

| What was held, and for how long at most | Tests | Failed |
|---|---|---|
| Every thread, 0.4 s; starts, 1.5 s | 1,548 | 19 |
| Clients and tests, 0.9 s; nodes, 0.04 s; starts, 2 s | 1,545 | 4 |
| The nodes' control threads, 0.7 s; clients, 0.1 s; starts, 1.5 s | 843 | 4 |

I expected late clients to break the most, and they broke almost nothing: a call has 0.5 s of grace, and leaves its own stalls out. Three of that round's four failures only ran out of time.
Late control threads found the most that mattered, because they move clients between gateways and cause elections. Sixty more runs of `history.disasters` under them found the third row.

| Failure | Cause | Whose fault |
|---|---|---|
| An abort after a salvage gave `data_lost`, in about one run of seven | It had taken effect, and the client probably sent it again. Before a rewind, only a live step's abort is let through. My first guess, a stale status, was wrong | The product's. It was [fixed later](bugs/repeated_abort_after_salvage_gives_data_lost.md) |
| A step was lost at a reboot | Its abort had begun 9 ms before. Nodes delete the bytes at once, and the entry had not reached disk. The abort failed, and the manual says to repeat it | Taken for the check's, which then excused that step. The product was [fixed later](bugs/failed_abort_destroys_durable_step.md) |
| A history run's stream closed without a step | Its producers have 1 s, and started later than that | The test's. They now always put a first step |
| An archive was told of no loss | The test needed the releases not to have reached disk. I first guessed the opposite, and a wait for the disks made it fail | The test's, `rewind_after_salvage`, and unmended. With earlier copies put back, the cluster did not become protected |
| `status` answered during a tie | It may, without a quorum. The test now asks that no quorum forms | The test's |
| No tie arose, in 2 of 34 runs | Probably a voter that was [away for a whole round](bugs/late_voter_misses_its_round.md) | Not traced |
| A dead rank was reported after 5.3 s, where 4 are allowed | The leader was paused, and the other control threads were held too | Unchanged |

Reading found one more kind: puts of up to 300 MiB had 3 s, so that a slow put passed for a refused one. `refusal_of` waits for the cluster's answer.

### Tests that count on full stripes

Most failures of the first round look alike, though only a few were traced. A node whose data thread stands still for 0.1 s is shunned, and stripes then leave it out. A step outlives the two losses that should have ended it,
or takes more room than the test allows. Examples are `lost_step_stops_the_archive`, `rolling_reboot_strands_flash`, `quota_caps_a_prefix` and `import_lacks_the_reserve`.

**These are unchanged.** Each node has a session of its own, which the scheduler favours, and none of the 11 sets of logs kept from real failures shows a shunned node. Waiting until none is shunned only narrows the race.
A switch that forbids narrow stripes would end it, but those tests would then run a system that no user has. If such a test fails, look first for `is shunned` in its logs.

### The paused writer that vanished

`older_paused_writer_keeps_rank` once lost a stopped writer, which printed nothing. A hangup to an orphaned process group does not explain it, since pytest is in that group and lived.
It did not recur in these rounds. The test now shows the writer's exit code.

## Slow disks, and one test many times at once

A preloaded library delayed half of all syncs by up to 60 ms, and a few by up to 500. One round of 1,553 tests under it failed two, both by running out of time on an overloaded machine. One was the import of 4,500 finished streams, which seems to wait for the disks once for each.
That round missed the third failure below, which the same library showed at once when that test ran 32 times together. One round finds little.

| Failure | Cause | Before | After |
|---|---|---|---|
| A cluster needed an operator after a power cut | The product's: [it noted its founding before it had written its ledger](bugs/reboot_after_founding_needs_operator.md) | 3 of 3 staged seeds | 0 of 3 |
| An `srun` of two parts never returned | Slurm's. In the hangs that were looked at, its tasks had ended. The test now waits for the tasks | 10 of 48 | 0 of 48 |
| Files vanished after a loss was accepted | The test's. It counted the draft of a spill that the power cut had interrupted. The test of a waiting salvage, above, shares that function, so its failure may have had this cause too | 4 of 32, each a draft | 0 of 64 |
| Parts of an archive stopped, saying that their group had changed its size | The product's. The model declared the group with three ranks. A part that restarted just after a rewind subscribed it with one, and the others had stated no size. Every part now states it | Once in a whole run, and 0 of 39 alone. A new test stages it | The new test passes |

## After 0.4.0

The suite had just gained 272 tests of open bugs, and an open bug's test still fails CI if its set-up breaks. So the question was asked again, this time with the delaying library
kept in the project, as [`stalls.c`](../tests/bugs/lab/stalls.c). It holds every thread for up to 0.4 s, about once in 4 s. The machine's load average was 50 to 155.

| Tests | With the load alone | With stalls too |
|---|---|---|
| The new tests of bugs, on 0.4.0 | 0 of 266 failed by chance, and 0 of 267 controls | 2 of 265 |
| The older tests of bugs, on 0.4.0 | 0 of 552 | 6 of 551 |
| The cluster's and the command's, without those of memory | Not run | 2 of 344 |
| The new tests again, after the first fixes and the mending below | Not run | 1 of 379 |

So load alone found nothing, and stalls found eleven. Nearly every failure had one cause, the shunned node of the section above. A put then leaves that node out, and takes more room.

| The test counted on | Tests | Now |
|---|---|---|
| Any two nodes holding a step | About a dozen, most of them found by searching for the pattern | They lose `two_holders()`, the two fullest nodes |
| A backlog that only just fits | `export_hides_unfinished_import`, `drain_without_memory_never_ends`, `late_mount_loses_unevicted_steps` | They have room to spare, or go on with what did fit |
| The same backlog fitting twice | `BadFlash.WhenFull*` | It must, unless a node was shunned, and then two thirds must. I first allowed a ninth less, which is the ratio of 3+1 to 2+1, and 1 run of 6 still failed |
| No node being shunned at some moment | `freed_step_holds_observer` | It pauses any node that is not |
| The first wait being the one for a full ledger | `Admission.ALatePutOfManyBoxes*` | It fills until the status gives that reason |
| A put having 400 kB in flight | `queued_link_blames_healthy_node` | The test adds datagrams until the queue is that long |
| Releases not having reached disk | `rewind_after_salvage` | A full disk keeps them from it |
| An admitted put finding room | `dead_node_stalls_fitting_step` | Unchanged. It is right, and [the product is not](bugs/shunned_node_strands_admitted_put.md) |

`history.disasters` failed by [a bug](bugs/repeated_abort_after_salvage_gives_data_lost.md), which is fixed. `history.mounts` failed in runs that had accepted a loss, because its files now stay until `sluice forget`.
The checker's operator now runs that, and flash must then be empty. `history.disasters` had hinted at it by taking 140 s in place of 52, which I had put aside because it passed.

`refusal_of` used to repeat a call that gave `unavailable`, for fear of slow machines. In all these rounds no call of it did, so it now fails on that.
Three tests with limits of 1 to 5 s had been loosened or taken out. They have their limits again, passed 3 runs of 3 under the load, and run alone in CI.

## A checker that had the old fill clock

`history.ailments` once reported `incomplete` 0.61 s after a put, under a timeout of 1 s. The record showed that the named
rank had closed 3 s before, with no put of that step, and that the put was another rank's. Since each rank has
[a clock of its own](fill-clocks.md), that report is due. The checker now judges each named rank by its own clock, and
passes the same record.

## One slow disk

The suite had grown by another 550 tests on real processes. This time it ran under three kinds of delay, and also unhindered beside other work, at a load average of 50 to 400.

| Delay | Runs of a test | Failed by chance |
|---|---|---|
| None | 3,366 | 4 |
| Every thread, for up to 0.4 s, every 2 or 4 s | 766 | 6 |
| Every sync, for up to 0.1 s | 949 | 3 |
| Every sync of one process in three, for up to 0.4 s | 424 | 6 |

I expected shunned nodes to be the main cause again. But in 120 tests with no faults, at a load of about 100, no node was shunned at all. Two of the four failures without injected delays were of
tests that acted just after the founding: `protected` and the first put wait for two disks of three, and the third node may still be writing its notes.

| Failure | Cause | Whose fault |
|---|---|---|
| A step was `data_lost` while its devices were late | [A flash folder that lacked its founding passed for a copy by hand](bugs/copy_beneath_flash_mount_gives_data_lost.md) | The product's |
| A command never reached a serving cluster | [It called only the contacts that refused](bugs/refusing_contacts_hide_slow_one.md) | The product's |
| An accepted loss was refused, as having grown | [A status lacked the coordinator's report](bugs/status_misses_returned_coordinator.md). I first meant to loosen the command, which would have undone another fix | The product's |
| Nodes back on their true folders were taken for replacements | [Two spare folders had come to count with no note](bugs/slow_stand_in_needs_no_note.md), which could also bring a released step back | The product's |
| No tie arose, in earlier runs | Probably [a late voter had no say](bugs/late_voter_misses_its_round.md) | The product's |
| A partition cut off the client, and no node | A status during an election names no voters. `status()` now outwaits one | The harness's |
| A cluster stayed unprotected after a reboot | The last step was half way to flash, and so was lost. `put_backlog`, which some 30 tests use, now waits for the spills to end | The harness's |
| `crowded_out_copy_called_lost`, in 11 of 12 runs under stalls | Five nodes' flash was full with fewer than 40 steps. It now takes what is durable once flash has filled, and passed 8 of 8 | The test's |
| A corrupt device caused no flash error | Its node was shunned, so no get read it. That repeated in 1 of 112 runs under stalls. Two tests now read until they meet the damage | The tests' |
| The tie test lost its step, in 4 of 6 runs with slow disks | A restarted node tells of the tie before it has a log again. The test stopped the damaged node then, which left one log of three. The status [no longer advises that so soon](bugs/tie_advises_stopping_too_soon.md) | The product's |
| `python.deployment` copied a running cluster's folder | A node renamed a draft of its record meanwhile | The test's |
| `old_flash_copy_passes_after_upgrade` failed once | A real bug: a folder with no founding was trusted | [Fixed](bugs/old_flash_copy_passes_after_upgrade.md) |
| Two backlogs did not fit | They needed full stripes | The tests' |
| A copy of the cluster's folder met a draft. A note, or a ledger's copy, was not there yet | The third node was still noting the founding. The first wait for `protected` now gives it time, except in the tests of that moment | The tests' |
| After an accepted loss, one node went on asking for its mount or `--discard` | Its power was cut [before it had noted the first founding](bugs/unnoted_founder_awaits_given_up_mount.md) | The product's |
| A full disk never had 0 bytes free | Probably ext4 kept a few blocks. The test now waits for a write to fail | The test's |
| The import of 4,500 streams took over 4 minutes | It waits for the disks once for each. That cluster's folder is now in memory | The test's |
| History runs under ThreadSanitizer had late gets, in earlier runs | Probably their clients had no core. Each now records the kernel's count of that, and a timeout leaves it out | The check's |

[Another page](loosened-tests.md) accounts for the tests that had been loosened, and for the failures that were seen only once.

### What can still fail by chance

| Tests | When |
|---|---|
| Those that count bytes, such as `many_small_gets_choke_their_host` | A node is shunned, so that reads rebuild or stripes are narrow. This was seen only under injected stalls |
| Those that give a read 1 to 5 s | An election falls into it. This was not seen |

## In 0.6.0

| Failure | Cause | Whose fault |
|---|---|---|
| A device could not be deleted under its node | The node added a file meanwhile. Five tests deleted folders in use, and now repeat that until it succeeds | The tests' |
| A Slurm job never exported after its warning, in 1 of 12 runs under load | Bash's `wait` jumps out of its handler when a trapped signal comes. If `waitpid` had just returned a child, bash never learns of that child's end, and the next `wait` hangs. A small script hung 186 times of 200 on one core, and never once it polled with `kill -0` | The manual's, and it would have lost the steps at the time limit |

The run that led there had kept no output of `slurm.jobs`, so that it met this hang is inferred. In the same 12 runs, one test with MPI ranks took 269 s, where a wait gave up after 180. Waits there now last 600 s. CI now ends with the causes of all its failures.

One more round of the 1,502 tests on real processes, at a load average of 100 to 300, failed none by chance. A later run at a load of 150 failed two:

| Failure | Cause | Whose fault |
|---|---|---|
| `history.commands`, under ThreadSanitizer | A put from a pipe timed out in an outage. It rightly said to repeat it with the same bytes, which the script took for a final error. It now repeats | The check's |
| `list_check_loses_live_rank` | Its put of a mesh of 80 million cells passed the default timeout. The whole test takes 12 s at a load of 60. It now runs alone, with the same limits | Taken for the load's |

Two runs of the release candidate, at loads of 100 to 200, failed three more:

| Failure | Cause | Whose fault |
|---|---|---|
| `the_most_threads_unpack_within_memory`, by 12 KiB | The program had grown, and a node [unmapped its code too late](bugs/smallest_node_passes_its_memory.md) | The product's |
| `BadFlash.WhenEveryDeviceIsCorruptedGetsSaySoAndNeverLie` | The test damaged a file that was being written. The node saw that and removed it, and the test then asked for its size | The test's |
| `Spill.FetchesAnOpenStepAndTheNext...`, under ThreadSanitizer | Three nodes each counted one fragment too few, give or take a page or two. So I infer that a scrub, which begins after 10 s, had left it in their cache of pages. I first let the test allow for that cache, which a second reader rightly called weaker. The node now counts all that it fetches ahead, and the test is unchanged. With a pause of 11 to 21 s before the open, four runs of the old node counted 13.5 to 14.1 MB, and four of the new one all 16.9 | The count's |

## In 0.7.0

`library_drain_blocks_founding` failed once in six runs, at a load of 120. The founders still named the drained node as one that might have the ledger. By reading, the drain had marked that
node's note before the node had written it, so the test was made to wait for the note. It still failed with slow disks, and [the product is now mended](bugs/drain_outruns_the_nodes_note.md).

`relaunched_stage_deadlocks_behind_waiting_step` once found a rank's output empty, and passed eight times after. By reading, the lab had read the rank's first line through a buffer, which took the refusal with it, and
`communicate` with a timeout reads past that buffer. A rank's pipes now have none.

### After two failures in 8,900

| Round of the bugs' tests | Runs | Failed by chance |
|---|---|---|
| The new ones, at a load of 100 to 400 | 427 | 0 |
| Those of open bugs, four times, with every thread held for up to 0.3 s | 208 | 8 |
| All, with clients held for up to 0.7 s and each sync for up to 60 ms | 1,813 | 6 |
| Those of clients and streams, unhindered, after the first changes for crowded hosts | 488 | 0 |
| The history's runs, unhindered | 52 | 2 |

So load alone finds almost nothing, as before. Holding the nodes too mostly finds narrow stripes, which a real machine seldom causes, since each node has a session of its own.
`STALL_NO_NODES` holds only what really starves in CI. Printing the two sides of each ratio found more than another round would have.

| Failure, or near miss | Cause | Whose fault |
|---|---|---|
| One node of three did not refuse a new run | [A lone restart passed for a good stop](bugs/lone_restart_passes_for_a_good_stop.md) | The product's |
| An idle leader took 0.07 of a core, where 0.08 was allowed | [It passed over a backlog that had not changed](bugs/idle_leader_walks_the_backlog.md). The other three ratios had a factor of two or more to spare | The product's |
| `each_reopening_rewrites_all_notes` once took over 240 s | Probably no hang. Its ranks yield while they wait, and each yield gives a whole turn to a busy program of the same session. Beside two such, 100 records took 6.7 s, 27.7 s if the ranks spun, and 3.0 s in a session of their own, which they now have | The test's |
| Open MPI launches clashed | They name their files in `$TMPDIR` by a pid, which every namespace has. The lab, the bindings' harness and the history's legs now each give one of their own | The harness's |
| `moved_files_are_called_lost` and `repeat_waits_for_repair_of_other_step` passed, though their bugs are open | The step had left out a node that was shunned. One now moves all nodes' files, and the other puts until a step is on all three | The tests' |
| `fourth_vote_exposes_one_site` passed, in two runs of six | The bug is a state that lasts a moment, so it is marked `by_chance` | The test's |
| `rewind_after_salvage` was told of no loss | Its full disk had stopped two copies of the ledger, and the third went on. `FullDisk.fill` had waited for one call to time out, and now waits until every voter says that it cannot write | The harness's |
| `history.membership` wanted `data_lost`, and got `rewound` | The stream was closed at the reboot and kept its steps, so it owed no word. The checker knew that rule, and forgot it when a rewind reopened the stream before the reader called again. It now remembers, and passes the same record | The check's |
| In `history.dormant`, a paused producer died of SIGHUP | The shell that had started the round ended within that pause of 1.6 s. I infer that this sent the signal, though only the stopped process died. It resembles [the writer that vanished](#the-paused-writer-that-vanished) | Not traced further |
| By reading: a test stopped a conversion when it saw its draft, and three took a leader from a status that need have none | A preloaded `open` now stops it there, and `leader()` waits | The tests' |
| `follower_calls_sound_archive_damaged` ran out of 600 s with slow syncs | It was in its ninth round of twelve, each with thousands of syncs. It takes 60 to 100 s otherwise | Unchanged |
| `queued_gets_overrun_their_timeout` had 8 of 600 gets left after 90 s, with clients held and a load of 400 | A timeout leaves out the client's own stalls | Taken for the load's, and unchanged |

A session for every test would shield all clients from the compilers. I did not try it: it would take that time from the sanitizers' tests, and Ctrl-C would no longer reach a test.
