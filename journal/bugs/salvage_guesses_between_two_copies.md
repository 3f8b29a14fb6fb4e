# salvage_guesses_between_two_copies

**Found by** a model, trying what [an earlier page](sound_ledger_replaced_during_tie.md) had only argued.

**How it showed.** A bit flips in one of three ledgers, and reaches its copy on disk. Before the replicas are next compared, all hosts reboot and
another node loses its disk. The salvage went on from the damaged copy, with no report. Here the stream's name had changed, so its durable steps read
as not yet declared.

**Cause.** A salvage prefers another copy only if [two witnesses](salvage_prefers_one_damaged_copy.md) have it. With one against one, the coordinator
took its own.

**Fix.** The salvage now begins a dispute at the entry where the copies differ. A witness that stands at that entry keeps its state, skips to the new
era and notes itself as a party. From there it is an ordinary tie, which the operator settles. The furthest states get the first votes, so that both
parties have a say. Hashes are compared only within one era and reign, since two salvages that began at one index differ too, and a plain double power
cut must need nobody. Counting both folders as missing would have been simpler, but the operator's only way on would then discard every step.

**Test.** `test_salvage_guesses_between_two_copies`, with the damage on either node. It stops that node, accepts the loss, and reads the step.

**Cost.** The cluster waits for an operator where it used to guess. Copies of an earlier release's format are not compared, and a damaged copy that is
further than all others still wins, since nothing contradicts it.
