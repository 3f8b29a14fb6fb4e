# Leads on readers

What became of each suspicion about who is owed a step.

| Lead | Outcome | Evidence |
|---|---|---|
| Steps that a subscriber missed are freed when their holder leaves | Fixed | `OwedSteps.WaitAgainIfTheOtherGroupHasOnlyMissedThem` |
| The leader's abort of a passed-over step takes it from a group that has just joined | Fixed | `OwedSteps.AreNotAbortedByTheLeaderOnceAFullGroupHasJoined` |
| Unsubscribing erases news of a rewind | Fixed | [Its page](bugs/unsubscribe_erases_news_of_rewind.md) |
| Narrowing `every` drops earlier steps | Fixed | [Its page](bugs/narrowing_drops_steps_before_its_start.md) |
| An old job of equal size releases for a new one | Fixed for programs, open for scripts | [Its page](bugs/program_takes_scripts_steps.md) |
| The command of `sluice work` reads the next attempt's step | Fixed | [Its page](bugs/work_command_reads_next_attempts_step.md) |
| A dropped step stays with its worker after a reboot | Fixed | [Its page](bugs/dropped_step_stays_with_its_worker.md) |
| A pin outlives its gateway | Fixed | [A pin lasts only while it is listed](bugs/abandoned_next_keeps_step_from_workers.md) |
| A monitor that keeps many steps open stalls the model | A limit | With 1 or 3 steps open, 40 steps passed. With all open, the model waited at the 14th, and was told of the oldest. Opens that waited or skipped instead would blind for good a monitor that releases a step only after opening the next |
| A worker gets steps that do not name its group | Seen, and kept | A worker subscribes its group to the stream. Nothing is lost |
| A monitor's backlog makes a drain fail | Not shown | A drain of one of four nodes passed with the 26 steps that the cluster had kept of 60. Tighter clusters were not tried |
| A monitor of two ranks stalls a model whose steps come out of order, under a quota | Not shown | 40 steps in swapped pairs passed a quota of 16 MiB, while one rank never read |
| A reboot lets a group skip an opened step | Fixed | [Its page](bugs/reboot_skips_opened_step.md) |
| `delivery` falls short after a reboot | Fixed | [Its page](bugs/reboot_forgets_later_deliveries.md) |
| After a salvage with a loss, a worker stands by for itself | Not shown | A worker kept a durable step through a reboot that lost a later one. It heard of the loss, got every other kept step, and then waited only for the model. What it gets once the model closes again was not tried |
| A repeated import releases for a new subscription | Fixed | [Its page](bugs/repeated_import_releases_for_new_subscription.md) |
| A refused declaration has already freed the kept step | Ruled out for `too_large` | The step stayed. By reading, a declaration that waits for the ledger does free it. That was not tried |
| Python's `any_of` names the last reader if a repeated release fails | Fixed | [Its page](bugs/any_of_blames_last_reader.md) |
| `sluice history` lists a missed step as released | Not shown | It did not after `every` was widened. Other ways to miss a step were not tried |
| A skip is told a step late | Not shown | A monitor opened 1,100 of 3,000 steps, and each listed exactly the skips before it. There were no faults |
| A displaced worker's release succeeds after a salvage | Fixed | [Its page](bugs/reboot_forgets_later_deliveries.md) |
| A live observer pins nothing | A limit | An observer must never stall the model, and a loop of gets would renew a pin for ever. The history check holds an observer's gets to the exact bytes while steps are spilled |

## Review of the limits

Another model judged each argument, by reading.

| Limit | Verdict |
|---|---|
| A monitor that keeps many steps open stalls the model | A fix is left to try. Its opens beyond the stream's window could wait, in place of the model's puts |
| A worker gets steps that do not name its group | It holds. That is what a subscription means, and nothing is lost |

## What the checks cover

The history check's `coupled` and the simulator's `ManyStreamsTest` each have several streams on one client, ranks without leases, failed puts before a seal, a subscriber behind a running model's backlog, a group that grows, and `any_of`. They lack the following.

| Gap | What has it instead |
|---|---|
| The simulator's random seeds draw none of those workloads, so these meet no reboot, rewind or full memory | Single cases in `tests/bugs` |
| A declared group grows only before its readers begin, and never shrinks. No rank of it restarts, and its stream is never full. [Three](bugs/old_rank_of_grown_group_skips_step.md) [bugs](bugs/slow_successor_of_old_rank_skips_step.md) lay [there](bugs/grown_group_deadlocks_full_stream.md) | `OwedSteps.*` and `tests/bugs/readers` |
| Those streams have one participant, so no failed put or missing lease meets a second rank or run | `tests/bugs/writers` |
| No program reads, puts and releases, and is launched again | The tests of [relaunched stages](bugs/relaunched_stage_strands_sealed_step.md) |
