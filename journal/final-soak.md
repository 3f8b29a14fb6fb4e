# The soak of 0.4.0

**The problem.** The suite runs 1,000 seeds of the simulator, so it cannot see a bug that shows once in 10,000. Workers, subscriptions and catalogs had never had a long run.

**Method.** `sluice_sim --count` from seed 1, in a release build. A seed costs about 0.2 core-seconds. I had guessed 0.7, and had put the run off for that reason.

| Commit | Seeds | Lost steps or wrong bytes | Wrong answers | Stalls |
|---|--:|--:|--:|--:|
| ad47a3eb | 30,000 | 0 | 5 | 4 |
| fe4170cf | 100,000 | 0 | 1 | 3 |

The first run found [a release that should have been refused](bugs/displaced_worker_releases_after_a_get.md), two needless `too_large`, two deadlocks in a full ledger ([one](bugs/waiting_readers_fill_ledger.md), [two](bugs/full_ledger_refuses_awaited_subscriber.md)),
and [a repair that waits in vain](bugs/repair_waits_for_step_that_cannot_fit.md). These of the second were still open at that release:

| Seed | What happened |
|---|---|
| 19659, 27046 | [A dropped step stayed with its worker](bugs/dropped_step_stays_with_its_worker.md) |
| 43856 | Six nodes stayed `recovering`, so the cluster never became protected again. It was [traced later](three-stalled-seeds.md) |
| 37154 | A salvage lost every step that named a group. Its reader was told of the loss and the rewind. The stream then closed with no new step, and the reader got `invalid_argument` for an unknown group, where `end_of_stream` was right |

For the last, a stream that has lost steps could stop judging groups' names. But a misspelt group would then read nothing and end as if all were well, which is worse than a loud error. The ledger would have to keep the names through a salvage. It was [fixed later](bugs/lost_group_gets_invalid_argument.md) without that, as were the other two.

## Earlier releases' examples

The examples of 0.1.0, 0.2.0 and 0.3.0 were built against an installation of fe4170cf, with only `step.release()` added to their Python. Each release's own tests of them passed: 6, 11 and 11. Their Slurm jobs were [last run earlier](releasing-in-python.md#earlier-releases-examples).
