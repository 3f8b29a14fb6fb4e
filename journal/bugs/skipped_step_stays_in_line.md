# skipped_step_stays_in_line

**Found by** a model, reviewing admission.

**How it showed.** A put of 100 MiB timed out beside a backlog, and the model went on to a step of 1 MiB. That waited
too, beside free memory.

**Cause.** Only a stream's first step without room is offered any, and it stays in line after its put has timed out.

**Fix.** **Still open,** and no fix was built. A model that skips the step makes the same calls as one that will put it
again later. If later steps went first, they could fill the room that it needs, and readers could free none of them
before it. That would be a deadlock for a right program, where today one that skips gets an error that says to abort the
step.

**Test.** `test_skipped_step_stays_in_line`.

**Cost.** None so far.

**Review.** Another model sees a fix left to try. The deadlock needs later steps to take the skipped one's room. They could be admitted as long as it would still fit beside them once the earlier steps are freed.
That was not built: the line, the windows and pausing all take a stream's steps to be admitted in order. And its readers would still wait for the skipped step, until that is aborted.
