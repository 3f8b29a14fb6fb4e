# reader_waits_for_cut_off_step

**Open.** Nothing is lost, and the error says what to do. **Found by** a model, in [a newcomer's trial](../newcomer-trial.md).

**How it shows.** A step is unfinished when its stream is rewound to a later one, so nobody can finish it. A reader's first `next` gets `incomplete` at once.
Each further one waits a whole fill timeout, or its own timeout, before it says the same. Releasing or aborting the step lets the reader go on.

**Cause.** `Gateway::Open` has a reader that was already told wait again, as it does for any incomplete step.

**What a fix needs.** Answering at once is not enough: a program that calls again after `incomplete`, as the manual allows, would spin. Passing the step over would give it up
without the group's consent, though a second rewind can still replace it. Neither was built.

**Test.** `test_reader_waits_for_cut_off_step` in tests/bugs/streams is expected to fail.
