# salvage_guesses_between_two_copies

**Found by** a model, trying what [an earlier page](sound_ledger_replaced_during_tie.md) had only argued. **It is open**.

**How it showed.** A bit flips in one of three ledgers, and reaches its copy on disk. Before the replicas are next compared, all hosts reboot and
another node loses its disk. The salvage goes on from the damaged copy, with no report. Here the stream's name had changed, so its durable steps read
as not yet declared.

**Cause.** A salvage prefers another copy only if [two witnesses](salvage_prefers_one_damaged_copy.md) have it. With one against one, the coordinator
takes its own.

**Fix.** None was built. Counting both folders as missing would make the cluster wait, but the operator's only way on would then discard every step.
The salvage should instead begin a dispute, in which each witness keeps its state. That needs three things: the salvaged state names the index at
which the copies differed, a witness at that index skips to the new era, and both note each other as parties. It must also tell damage from two
salvages that began at one index, whose copies differ too, or a plain double power cut would need an operator.

**Test.** `test_salvage_guesses_between_two_copies`, which is expected to fail.

**Cost.** None.
