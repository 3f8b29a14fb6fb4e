# give_up_splits_group

**Found by** a model, checking a record of clients' calls.

**How it showed.** A consumer got `incomplete` and released the step, but the late rank sealed in between. That consumer skipped the step
and the others read it.

**Cause.** A release of a complete step was always a plain one. A script's release, being a new reader, never knew of the `incomplete`.

**Fix.** The ledger notes who was told `incomplete`, and which groups may have been handed the complete step. The release gives the step up
if none of the group has, and is a `conflict` otherwise. The first version counted the pin of the very open that had got `incomplete`, since
its end was still on the way: a run under faults had both ranks refused though neither had read. The gateway now ends that pin before it
answers.

**Test.** The scenario `a_group_gives_a_step_up_together_or_not_at_all`, `Steps.AReleaseAfterExitCode3IsRefusedIfTheStepHasFilledSince`
and `Ranks.ThatSealAsTheirReaderIsToldDoNotKeepItFromGivingUp`.

**Cost.** An `incomplete` waits for two more ledger entries. A program that gives steps up may get `conflict`, and must then open the step.
