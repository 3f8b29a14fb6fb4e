# k35_endless_put_never_spills

**Found by** a model, reproducing a hang that was suspected from reading the code.

**How it showed.** Flash was slow but nearly empty, the reader waited for the model in a barrier, and puts had no timeout, as
every ADIOS2 writer's have. The model stopped at step 10 of 14 for good.

**Cause.** Slow flash is used once a waiting put has nearly reached its timeout. The leader capped that only at a year, and
gateways did not tell it of puts with no timeout at all.

**Fix.** The cap is 60 s, the default timeout. That alone passed the unit test and not the real case, which showed the second
cause. Gateways now report every waiting put, and again every 10 s for a new leader.

**Tests.** `Lag.HoldsAPutWithNoTimeoutForAMinuteAtMost` covers the cap. The gateway's part was checked only with the script.

**Cost.** A reader's break of over a minute now sends steps to slow flash whatever the puts' timeout, and that reader then catches
up more slowly.
