# The final checks of 0.5.0

All of these ran on one machine of 32 cores, which was busy with other tests. Two small changes came after aabbf3b2: 66ab27aa, to a check of the
command line, and 9f55ec09, which [undid a fix](bugs/restore_past_accepted_loss_is_silent.md).

## A record of calls

A model that had written none of the fixes recorded 890,936 calls at aabbf3b2, through 176 faults of nodes or links and 506 of clients, with reboots
and upgrades from 0.4.0. No step was lost unreported, and no byte was wrong. It found [one misleading error](bugs/every_hides_declared_array.md).
Three runs failed through faults of the harness, so two live copies of a model were not tried under reboots past the parity.

## The simulator

| Commit | Seeds | Failures |
|---|---|---|
| 3b6f5273 | 20,000 from 40,000,001 | 40006587 |
| 23cdf19e | 15,000 from 41,000,001 | None |
| aabbf3b2 | 100,000 from 42,000,001 | 42010172, 42022802, 42061693, 42062111, 42072435, 42079604 |

None lost a step or gave a wrong byte. Two [deadlocked on a full ledger](bugs/full_ledger_shuts_out_late_rank.md), and in one
[a repair was stuck](bugs/repair_leaves_last_bytes_unused.md). The stalls of [the last soak](soak-after-the-rules-for-room.md) may have had those causes.

Seed 42061693 reports that a step lacks an acknowledged put. The step had all of its bytes, and lacked only the seal. It had lost more than its
parity covers, so a new run's repeat of its first put gave `data_lost`, which the simulator counts as acknowledged. By reading, the seal then
rightly waits for that repeat. The check is unchanged.

In 40006587 and 42022802, `--accept-loss` refused because more was at stake than when it began. The simulator's operator consents before the status
has offered that loss, and then takes the refusal for an error. The refusal is right, and the check is unchanged.

In 42010172 a subscriber opened a step just before all hosts lost power, and then changed its terms. The salvage had lost the open, so the step was
skipped, and the subscriber was told so. Seed 30028197 of the last soak was the same.

All three were settled for 0.6.0. The two that still failed were replayed, with only the simulator changed, and then passed.

| Seed | Outcome | Staged test |
|---|---|---|
| 42010172 | [A bug](bugs/later_max_lag_skips_opened_step.md), now fixed | `AStepThatWasOpenAtARebootIsNotSkippedUnderLaterTerms` |
| 42022802 | The simulator's operator now waits until the status names a loss, as the manual says | `ThatBeganBeforeAnyLossWasNamedIsRefused` |
| 42061693 | The check still demands the bytes. It excuses the seal only while the ledger awaits a repeat that was refused as lost. The close then rightly fails, and the producer aborts that step | `ANewRunCannotSealOverALostPutOfTheLast` |

## Thousands of ranks

These ran once each at 9f55ec09, with `sluice bench`. In each, one rank was late and the analysis fell behind. Every value was right, and nothing was
left allocated. [A script](trials/peak_memory.py) watched the nodes' resident memory from outside.

| Workload | Ranks and nodes | Faults | Peak of a node, and its limit |
|---|---|---|---|
| `tidewater-three-troubles` | 4,096 + 512 on 64 | A node is killed | 152 of 176 MiB |
| The same, with `--flash 0` | The same | The same | 146 of 176 MiB |
| [A grid](trials/faults-4096.json), 128 ranks to a client | The same | The leader is killed and restarted, a node is paused, and another is lost for good | 225 of 256 MiB |
| [A mesh](trials/faults-20480.json), 512 ranks to a client | 20,480 + 4,096 on 128 | The same | 225 of 256 MiB |

## What the last fixes taught

Of the 17 bugs that testers found in the last fixes, eight were caused by those fixes. Groups that grow accounted for the most. A reader does
not say which job it is of, so each rule for telling the old job from the new one moved the error to another history. A field for that in the
readers' calls might end the family, and was not built.
