# A monitor's dead rank stalls the model

This bug is fixed. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

One of two ranks reads on with `max_lag=1000`. A begun step is never skipped, and only `max_lag` bounds their number. With three nodes of 256 MiB and steps of 32 MiB, the put of step 12 got `backpressure`.

The missing rule: a begun step cannot be given back, so it may take only memory that no window could need. `SkipIfTooFarAhead` applies wherever a rank that is ahead of its group would begin a step: at a pin, at the last seal, and at a release. It also counts the stream's quota and the ledger's memory.

A check at the last seal alone would not do, since a rank that wakes late begins a whole backlog of complete steps. Making the quick rank wait would hang a program that runs its ranks in turn.
