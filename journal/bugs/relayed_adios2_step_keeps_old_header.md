# relayed_adios2_step_keeps_old_header

**Found by** a model, testing the connectors.

**How it showed.** After a Python stage had edited a step and put it on, an ADIOS2 reader got the old `Min` and `Max`,
and missed an added array.

**Cause.** The reader trusted any header.

**Fix.** A header names its stream. In another stream, or if it does not match the declaration, the variables come from
the declaration and the extremes from the values.

**Test.** `test_relayed_adios2_step_keeps_old_header`.

**Cost.** An edit of values alone is not noticed in a step of 0.4.0, or in another cluster's stream of the same name.
