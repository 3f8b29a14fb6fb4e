# late_voter_misses_its_round

**Fixed.** It was never released.

**How it showed.** `test_fault_during_tie_spreads_damage` failed in one of four runs of the whole suite. All three nodes restart: one with a damaged ledger, one with a sound one, and one with none.
There should be a tie. In 2 of 32 trials there was none, and in one of those the damaged ledger replaced the sound one.

**Cause.** A node voted only at the moment when it applied a round's entry, and only if its last tick had found it a voter. The first round after a refounding can come before that tick.
The round then closed with one witness and the node that had copied it, and the copy became a witness by that verdict.

**The missing rule.** Every voter votes in the open round, whenever it becomes one.

**A wrong guess.** I first took the sound node to have started late, blamed the test, and made it start the two witnesses before the third. That can never work, since a refounding waits for all three.
Thirty-two trials with the logs kept took a minute, and should have come first.

**A second form.** With control threads held for up to 0.7 s, no tie arose in 2 of 34 runs. A round lasts a second, and by the code a voter that missed all of it had no say.
One witness and its copy now wait until as many nodes are dead as voters are absent. `HashVotes.OneWitnessAndItsCopyWaitForAVoterThatIsNotDead` tests that.
Those two runs kept no logs, and 24 more under stalls of 0.4 s all had their tie, so the cause is inferred.

**What is left.** A dead voter has no say, as the manual's limits state. The ledger does not know who votes, so any dead node passes for the absent voter.
