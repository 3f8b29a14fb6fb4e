# one_host_gets_majority

**Found by** a model, testing the ledger.

**How it showed.** On three hosts, host c was paused for 9 s, and the voters went from a, a, b, b, c to a, a, a, b, b. Host a's reboot then
took most logs, and every step in memory was lost, though its bytes were intact.

**Cause.** The limit on a domain's votes was lifted once fewer than three domains were fit.

**Fix.** A domain counts until its nodes are removed or drained, so a vote that has nowhere safe to go stays with its dead node. Where two
losses are covered, no domain gets two. The first voters after a salvage had ignored domains too, and are now spread.

**Tests.** The `Absence` tests of domains, and `WitnessesTest.TheFirstVotersAfterASalvageAreOnDifferentHosts`.
`MemberTest.SurvivesTheLossOfADomainAndSpreadsOutAgain` had demanded five voters on two domains, and now demands the spread throughout.

**Cost.** While one of three hosts is dead and not removed, the ledger goes on through one more node's crash, not two.
