# tasks_of_an_array_mix_a_step

**Found by** a model, going through the known issues.

**How it showed.** Each task of a job array put all ranks of one stream with `sluice put`. Both got `conflict` for some, and readers got a step that was half of each.

**Cause.** The tasks have no run's name, since each may be one rank.

**Fix.** A step notes which ranks each of its first 16 tasks has added to. It is withheld once one of those has put other values for a rank that is not its own. That proves the mixture, so a task that is requeued or submitted again withholds nothing.

**Cost.** Such a step takes a little more of the ledger. It can [be read before the proof comes](nameless_copies_are_read_before_they_meet.md).

**Test.** `test_tasks_of_an_array_mix_a_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
