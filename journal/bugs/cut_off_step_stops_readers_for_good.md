# cut_off_step_stops_readers_for_good

**Found by** a model, testing writers.

**How it showed.** After a rewind past an unfinished step, the manual's loop got `incomplete` at every call, and never another step.

**Cause.** `Next` stopped at that step until it was released, although no rank could finish it.

**Fix.** A `Next` of a reader that has been told gives the step up. Refusing the rewind would stop models that rewind themselves.

**Cost.** None. Nothing of such a step could ever be read.

**Tests.** `test_cut_off_step_stops_readers_for_good`.
