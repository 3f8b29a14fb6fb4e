# sound_ledger_replaced_during_tie

**Fixed.**

**Found by** the model that fixed [further faults during a tie](fault_during_tie_spreads_damage.md), in the simulator only.

**How it showed.** Two voters tie, and the third has only a copy. Then the sound node takes a snapshot of the damaged state. Nobody answers, since the dispute is remembered. But an operator who now stops the damaged node
and accepts the loss gets its state all the same. `sluice status` warns of that once the damaged node is stopped.

| Further fault | Placements, of 6, where the operator's word gave the damaged state |
|---|---|
| The sound node restarts, or is down for 20 s | 0 |
| Every host reboots, and the salvage takes the furthest state | 2 or 3, by the timing |
| The sound node is down for an hour, and is then too far behind | 1. In 3 more the command did not end the tie, and named the two nodes that were left as differing |

**The missing rule.** Where two histories look alike, destroy neither. A witness takes no snapshot until there is a verdict.

It must still keep its place in the log, or it could not vote, and the tie would never end. What makes both possible is that nobody is answered during a tie, so nobody depends on the entries that it missed.

- The ledger notes the entry at which a dispute began, until a voter logs its end. No node answers while its ledger has that note, even one that has just started and has seen no vote.
- A witness that is offered a snapshot of the same dispute keeps its state, and moves its index (`core::SkipTo`). It repeats a salvage on its own state, and the joins and deaths of nodes. It takes nothing that describes a step.
- A snapshot of no dispute, or of another, may hold acknowledged calls. That one is taken.
- A state that skipped entries equals no other, so it cannot win by votes. Once the operator has stopped a party, it stands, unless a witness with every entry is left.
- A call that was open during a dispute gets `unavailable` even if its answer comes afterwards, since the winner may have skipped its entry. The client repeats it.

| Option | Why not |
|---|---|
| Set the state aside, and take the snapshot | To use it later, the whole cluster would have to go back to it. That is a salvage, which costs every step in memory |
| Refuse the snapshot, and stay out of the log | The same salvage. Raft would also have to run beside a state that is behind its log's base |
| Let no salvage begin during a dispute, and stop the log | The operator's word and the votes need the log. Elections add entries too, and a witness that lost its log needs a snapshot however few they are |
| Judge by the leader's pulses whether the tie still lasts | A salvage has no leader, and a new leader may have seen no vote |

None of these was built.

**A wrong guess.** I thought that keeping the state was all. But if the damaged host stayed off after a reboot of all, the command failed in 6 of 6 placements. The salvage waited for that host, and the reply that names it was withheld like any other
answer of a disputed replica. That reply now keeps the missing nodes, and mentions the tie.

**What is left.** A dispute is noted with the second round of votes. If every host reboots before that is on disk, the salvage takes [the commonest state](salvage_prefers_one_damaged_copy.md), and [begins a dispute](salvage_guesses_between_two_copies.md) if there is none.
If the sound node loses its folder, only copies are left, and `sluice status` says so.

**Tests.** `Tie.LeavesTheSoundState*` and `Tie.WarnsIfOnlyCopiesAreLeft`, in six placements each, and `test_ties.py`.
