# adios2_stand_in_passes_for_output

**Found by** a model, testing a fix for [dropped attributes](adios2_close_drops_attributes.md). No release had it.

**How it showed.** A rank that had not made the stream appended after the step of attributes. Every output was then numbered one too high, and a restart with the right `FirstStep` discarded the last good one. A reader that was started for the first output got only the attributes, and ended cleanly.

**Cause.** Only the ranks that had made that step knew that it stood in for an output.

**Fix.** That step was undone.

**Tests.** `test_adios2_stand_in_shifts_outputs` and `test_adios2_stand_in_ends_reader`.

**Cost.** Those attributes are dropped again.
