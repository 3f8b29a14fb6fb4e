# left_out_steps_are_freed_unsaved

**Found by** a model, reviewing four earlier losses.

**How it showed.** Whenever the archive wrongly took an imported step for outdated, it released the step and kept
nothing of it.

**Cause.** That judgement rests on the history of other clusters, and was the only one whose mistakes were final.

**Fix.** It saves such steps in `.sluice/left-out` before it releases them. They are saved as an export would, since
they need not fit the store's arrays or order. `prune` deletes them.

**Test.** `test_left_out_steps_are_freed_unsaved`.

**Cost.** After a requeue, part 0 writes those steps whole, even for an archive of means.
