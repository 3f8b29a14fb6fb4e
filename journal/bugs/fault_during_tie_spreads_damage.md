# fault_during_tie_spreads_damage

**Open.**

**Found by** the model that wrote [the rule for ties](../comparing-replicas.md#ties), and shown by another, in the simulator only.

**How it shows.** A bit flips in one voter's ledger and reaches its copy on disk, while the third voter is down. The third returns too far behind, and copies the damaged state. All three rightly wait. Then one of these makes the
damaged state the cluster's, with no report:

| Further fault | Cause | Placements, of 6 |
|---|---|---|
| The sound node is silent for 5 s | Its death is taken for the operator's word | 4 |
| The third restarts | Only its memory knew that its state was a copy, so it now counts as a witness | 3 |

**Why it is a bug and no limit.** In both, Sluice guesses where it could ask or remember.

**What would fix it.** [A patch](../alternatives/ties-end-by-witnesses.patch) on `f6f0e55` builds both of these. With it both cases pass in the simulator, as do 500 seeds. It is not applied, because it has
never run on real nodes. It also shows a further case: a snapshot can replace the sound state during a tie, in 3 of 6 placements after a reboot of all, and the operator's command then takes the damaged one.

- A command by which the operator names the node to give up. `sluice remove` cannot serve, since no call is answered during a tie. Taking an emptied folder for that word costs the node's fragments too.
- A note in each voter's folder that its state is a copy, or is disputed, until the next verdict. The others cannot remember it for the third, since it and the damaged node are a majority.

**Tests.** `Tie.IsNotSettledByTheSilenceOfTheSoundNode` and `Tie.IsNotSettledByARestartOfTheThirdThatCopied`, which are skipped where the bug shows.
