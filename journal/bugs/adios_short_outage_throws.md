# adios_short_outage_throws

**Found by** a model, testing the fix of [adios_slow_transfer_throws](adios_slow_transfer_throws.md), which caused it.

**How it showed.** Two of three nodes were restarted within 3 s, and a waiting `BeginStep` with `OpenTimeoutSecs=10` threw.

**Cause.** After a try that ended as `unavailable`, the plugin asked for the status once. I had assumed that this waits for a quorum, but a
node with no leader answers at once.

**Fix.** It asks until there is a quorum, for up to `OpenTimeoutSecs`.

**Test.** `test_adios_short_outage_throws`.

**Cost.** None.
