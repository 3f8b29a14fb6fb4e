# adios_timeout_grows_with_outages

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** After two short outages, a reader with `OpenTimeoutSecs=5` threw 25 s into a long one.

**Cause.** Each try that ended as `unavailable` doubled the next, as [a slow transfer needs](adios_slow_transfer_throws.md), also if the cluster really had been away.

**Fix.** A try grows if the cluster answers within a second, and otherwise only every fourth time. It shrinks again after a plain wait.

**Test.** `test_adios_timeout_grows_with_outages`.

**Cost.** None.
