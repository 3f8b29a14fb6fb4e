# client_wanders_from_the_lone_survivor

**Found by** the simulated tests.

**How it showed.** With four of five nodes switched off, `GoOnWithout` ran out of time in one simulated seed, although the survivor had answered it
five times.

**Cause.** Between its requests the client left the survivor for having no leader, and drew the next node among the dead. Its patience had grown to 4
s by then, and it sent scouts only after two more silences. I did not find which change moved that seed onto this path.

**Fix.** A client whose patience is at its longest sends scouts at once. Going back to the last leaderless node was the other option, and was not run.

**Test.** `GoneTest.ALoneSurvivorLetsTheOthersGoAndAsksForCompany`, with seed 3.

**Cost.** None.
