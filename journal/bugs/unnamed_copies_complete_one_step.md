# unnamed_copies_complete_one_step

**Found by** a model, following leads from the code.

**How it showed.** Rank 0 of one copy and rank 1 of another completed a step. The copies were found out when their other ranks opened, but the mixed step was still served.

**Cause.** A clash concerned only unfinished steps.

**Fix.** Steps that several clients completed are withheld from the first for which a newcomer has put other values, once the writer that it fenced proves alive. A rewind that keeps them lets them be read.

Withholding at every clash was weighed. It would stop the readers whenever a hung rank that had been replaced woke up. Other values alone are no evidence either, since a model that is restarted without a rewind puts those too.

**Cost.** A sound model's backlog is withheld if a second unnamed copy is started beside it, until somebody rewinds. A step that is read before the copies meet is still mixed, and no rule can see that.

**Tests.** `test_unnamed_copies_complete_one_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
