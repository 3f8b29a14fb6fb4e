# reader_waits_for_cut_off_step

**Fixed.** Nothing was lost, and the error said what to do. **Found by** a model, in [a newcomer's trial](../newcomer-trial.md).

**How it shows.** A step is unfinished when its stream is rewound to a later one, so nobody can finish it. A reader's first `next` gets `incomplete` at once.
Each further one waits a whole fill timeout, or its own timeout, before it says the same. Releasing or aborting the step lets the reader go on.

**Cause.** `Gateway::Open` has a reader that was already told wait again, as it does for any incomplete step.

**The missing rule.** The second wait is for ranks that may yet return. Where none can, it lasts half a second, which only paces a loop.

Answering at once would make a program spin that calls again after `incomplete`, as the manual allows. Passing the step over would give it up
without the group's consent, though a second rewind can still replace it. Another error code would break programs that follow the manual.

`Next` was [later made to pass such a step](cut_off_step_stops_readers_for_good.md), so this now concerns only `Open`.

**Test.** `test_reader_waits_for_cut_off_step` in tests/bugs/streams.
