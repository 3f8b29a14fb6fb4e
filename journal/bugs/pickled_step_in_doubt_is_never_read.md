# pickled_step_in_doubt_is_never_read

**Found by** a model, testing the connectors.

**How it showed.** After `recover --gone`, a consumer had been told and had read a step. Each read of its pickled copy, as in a pool or under Dask,
gave `data_lost`.

**Cause.** A copy opens a new observer at each try, and each new observer is told of the doubt once.

**Fix.** The copy passes over that one warning. Its fingerprint still shows that it is the very step.

**Test.** `test_pickled_step_in_doubt_is_never_read`.

**Cost.** None.
