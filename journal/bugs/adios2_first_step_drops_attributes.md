# adios2_first_step_drops_attributes

**Found by** a model, testing the fix of [adios2_close_drops_attributes](adios2_close_drops_attributes.md).

**How it showed.** A writer whose `FirstStep` was above 0 closed a new stream with attributes and no step. Its reader got a clean end, and no
attributes.

**Cause.** `Close` left the attributes only if the run's next step was 0.

**Fix.** It compares that step with `FirstStep`. A stream that keeps steps of an earlier run still gets no step of attributes alone.

**Test.** `test_adios2_first_step_drops_attributes`.

**Cost.** None.
