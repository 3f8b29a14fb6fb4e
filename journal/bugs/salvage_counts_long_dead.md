# salvage_counts_long_dead

**Found by** a model, testing the ledger.

**How it showed.** One of five nodes had been destroyed, and its data rebuilt. Three others rebooted, one without its disk. The cluster
stayed down until the dead node was started, and then deleted every step on flash, "because nodes 3, 4 have lost their disks too".

**Cause.** The dead node kept its vote, so the salvage waited for it, and then counted its empty stand-in as a second lost disk. No entry
had ever been vouched for by that disk.

**Fix.** A node that the furthest state calls dead is asked, but is neither awaited nor counted, with [one exception](../witnesses.md).
If it answers and has a seat, it must still give that up.

**Test.** `WitnessesTest.ALongDeadVoterIsNeitherAwaitedNorALostDisk`, with and without a stand-in.

**Cost.** None beyond the 3 s that the dead get to answer.
