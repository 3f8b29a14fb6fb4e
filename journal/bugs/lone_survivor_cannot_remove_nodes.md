# lone_survivor_cannot_remove_nodes

**Found by** the simulator, in seed 64200518 with `--racks --lost-voters`.

**How it showed.** Four of five nodes were gone for good. `GoOnWithout` never returned, and blamed a full or failing disk. No release had this.

**Cause.** The operator's client had seen entries that the survivor had not. Such a client's first call waits until the ledger's new era is on disk, and that takes two
disks. A new client, as `sluice recover` has, does not wait.

**Fix.** A removal, and the barrier before it, still tell the ledger what their client has seen, but do not wait for the disks. That client's next call does.
A call that waits for more disks than are left now says to add nodes.

**Cost.** A reboot can undo such a removal, as it could a new client's.

**Test.** `GoneTest.ALoneSurvivorLetsTheOthersGoAndAsksForCompany`.
