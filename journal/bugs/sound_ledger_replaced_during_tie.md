# sound_ledger_replaced_during_tie

**Open.**

**Found by** the model that fixed [further faults during a tie](fault_during_tie_spreads_damage.md), in the simulator only.

**How it shows.** Two voters tie, and the third has only a copy. Then the sound node takes a snapshot of the damaged state. Nobody answers, since the dispute is remembered. But an operator who now stops the damaged node
and accepts the loss gets its state all the same. `sluice status` warns of that once the damaged node is stopped.

| Further fault | Placements, of 6, where the operator's word gave the damaged state |
|---|---|
| The sound node restarts, or is down for 20 s | 0 |
| Every host reboots, and the salvage takes the furthest state | 2 or 3, by the timing |
| The sound node is down for an hour, and is then too far behind | 1. In 3 more the command did not end the tie, and named the two nodes that were left as differing |

**Why the command is not refused then.** After a salvage every state is a copy, so the cluster could never go on, and every step would be lost for one bit. In half the placements or more, the copies are sound.

**What would fix it.** Neither was built. A disputed witness could set its state aside before it takes a snapshot, but would need every entry since to bring it up to date. Or a salvage could wait while its disks show a dispute, and
logs could stop growing during a tie.

**Test.** `Tie.LeavesTheSoundStateToChooseAfterAReboot`, which is skipped where the bug shows.
