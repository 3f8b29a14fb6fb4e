# fault_during_tie_spreads_damage

**Fixed.** So is [a third case](sound_ledger_replaced_during_tie.md), which the fix showed.

**Found by** the model that wrote [the rule for ties](../comparing-replicas.md#ties), and shown by another, in the simulator only.

**How it showed.** A bit flips in one voter's ledger and reaches its copy on disk, while the third voter is down. The third returns too far behind, and copies the damaged state. All three rightly wait. Then one of these makes the
damaged state the cluster's, with no report:

| Further fault | Cause | Placements, of 6 |
|---|---|---|
| The sound node is silent for 5 s | Its death is taken for the operator's word | 4 |
| The third restarts | Only its memory knew that its state was a copy, so it now counts as a witness | 3 |

**Why it is a bug and no limit.** In both, Sluice guesses where it could ask or remember.

**The missing rule.** Only two witnesses or an operator end a tie. Silence does not, and a restart forgets nothing of it.

- A voter that has seen hashes differ votes as disputed until a verdict, whether or not its rival lives. One such vote makes a verdict need two witnesses.
- Each node notes in `ledger.standing` that its state is a copy, and whom it has seen differ. The note goes through the disk's loop, ahead of any later copy of the ledger.
- The log in memory takes a snapshot before that note is written. So a node that starts from a snapshot in its log, which is ahead of its copy on disk, counts as a copy. It may only have compacted its log, and is then a witness too few for one round.
- A copy that knows of the dispute votes with no hash. Otherwise two copies, with both witnesses silent, would agree and go on.
- One witness no longer outvotes a copy of another state, since the copy's source may be the silent node. Reading the code showed this third way for the damage to win. Copies that differ among themselves tie too. So the founding snapshot no longer counts as a copy, or damage in a cluster's first second could not be outvoted.
- The operator stops a party, and runs `sluice recover --accept-loss`. The gateway passes that on only if a party is dead. Each node then forgets the dispute, and copies yield to the witness that is left. If running witnesses still differ, the next round finds the tie again.

| Option | Why not |
|---|---|
| Count every restarted node as a copy, and write no note | A third voter that returns with its own ledger could never settle a tie |
| Keep the dispute in the ledger | That is the very state in doubt, and a copy's standing differs from node to node |
| Add the fields to `ledger.note` | A note that does not decode gives the disk a new id, so every older store would need a rule |
| A new command that names the node | `recover --accept-loss` already means to go on without what is missing, in every binding |
| A copy that knows of the dispute does not vote | With too few votes there is no tie either, so a node that has just started would answer |

None of these was built.

**The price.** Each node syncs a small file when it takes a snapshot, and again at the next verdict. A tie whose damaged host has died for good now waits for the operator, where it ended after 5 s.

**What is left.** A note that cannot be written is tried again every 100 ms. A node that restarts before one succeeds has forgotten the dispute, and if a copy of the ledger did get written meanwhile, that it was a copy. No test shows this.

**Tests.** `Tie.IsNotSettled*` and `Tie.IsNotForgotten*`, in six placements each, and `HashVotes`. `test_ties.py` runs the operator's command on real nodes. `IsNotSettledByAThirdThatCopiesOneOfThem` took the death of the damaged node to settle the tie. It now asks that
nobody answers until the operator has spoken.
