# dead_hosts_void_salvage

**Found by** a model, testing the fix of [salvage_from_stale_copy](salvage_from_stale_copy.md), which caused it.

**How it showed.** Two of three hosts had been replaced, and never removed. The cluster was `protected`. After a reboot that cost one
disk, the salvage waited for the dead, and once empty nodes stood in for them it deleted every step on flash.

**Cause.** The salvage waited for the dead whenever at most two of five domains answered with their disks. It did not ask whether the
lost disks were enough to hide a return.

**Fix.** It asks that now. For the answer to hold, [a node stays awaited](../witnesses.md#a-death-is-news-too) until its death is on disk.

**Tests.** `test_dead_hosts_void_salvage`, `WitnessesTest.TwoLongDeadHostsAreNeitherAwaitedNorLostDisksBesideThreeLiving` and
`TheDeadCannotVouchWithOneOfThreeThatTheDisksListAsAlive`.

**Cost.** If two of three living hosts stop just as the dead return and make a quorum, calls that wait for disks end with `unavailable`
until one of the two is back or removed.
