# A monitor's dead rank stalls the model

This bug is open. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

One of two ranks reads on with `max_lag=1000`. A begun step is never skipped, and only `max_lag` bounds their number. With three nodes of 256 MiB and steps of 32 MiB, the put of step 12 got `backpressure`.

An untried fix: let the group begin a step only if the stream's window stays free beside those that it has begun.
