# rewind_to_checkpoint_serves_mixed_step

**Found by** a model, testing these fixes.

**How it showed.** Two steps were [withheld](unnamed_copies_complete_one_step.md). A rewind to the second, as its error advised, let the first be read.

**Cause.** Any rewind counted as the user's word for the steps that it kept.

**Fix.** Only one that keeps them all does, and the error names the first.

**Cost.** None. A second rewind to the same step does keep all that are left.

**Tests.** `test_rewind_to_checkpoint_serves_mixed_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and no step is withheld anew. The test now upgrades from 0.5.0, whose withheld steps stay so.
