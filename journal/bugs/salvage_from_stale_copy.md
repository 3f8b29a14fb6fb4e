# salvage_from_stale_copy

**Found by** a model, testing the ledger.

**How it showed.** Of three nodes, node 2 was paused until it was declared dead, node 0 was stopped, and nodes 1 and 2 went on. All hosts
rebooted, and node 1 lost its disk. Node 0 salvaged its own old copy while node 2 ran with the newest, and node 2 then deleted its flash.
The stream was "not declared yet", under `protected`.

**Cause.** A salvage left out the nodes that its own copy called dead. And a node that had just returned or joined counted as one of the
disks that vouch for an entry, though a salvage could learn of it only from a disk that might be the lost one.

**Fix.** [Whom a salvage asks](../witnesses.md). It asks every node that it knows of, goes on from the furthest state, and waits for the
dead where no intact disk would know of their return. News of a return or a join must reach enough disks that a salvage awaits.

**Tests.** `WitnessesTest.ANodeThatAnOldCopyCallsDeadIsAsked`, `ItIsAwaitedIfNoOtherDiskWouldKnowOfItsReturn` and
`ANodeThatHasReturnedCannotVouchUntilEnoughOtherDisksKnowOfIt`. `DisksTest.ANodeGetsNoVoteUntilTheDisksNameIt` had let one founder's disk
do, and now demands two.

**Cost.** A salvage takes 3 s longer while a dead node stays silent. Three nodes of which one is dead and another has lost its disk wait
for an operator, and keep no step if the dead one comes back empty too.
