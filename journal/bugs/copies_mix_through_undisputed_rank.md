# copies_mix_through_undisputed_rank

**Found by** a model, testing writers.

**How it showed.** A second unnamed copy took rank 0 from the first, which had put it. Its rank 1 had fenced nobody, and completed that step.

**Cause.** A put waited only for the writers that were fenced from its own rank.

**Fix.** Until a fenced writer proves dead or alive, every rank's put is judged as in a clash, and an unsafe one waits.

**Cost.** When one rank is restarted, others may wait about 2 s too.

**Tests.** `test_copies_mix_through_undisputed_rank`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
