# k05_tie_goes_to_damaged_replica

**Found by** a model, reading [how replicas are compared](../comparing-replicas.md).

**How it showed.** Only in the simulator, where a test changes one replica's memory while the third voter is down. The damaged state replaced the sound one. No signal, partition or fault of a disk is known to do that.

**Cause.** Two hashes differed, and the tie went to the first in the log.

**Fix.** Both stop answering and replay their copies on disk. If they still differ, they [wait for a third](../comparing-replicas.md#ties) that has not copied either.

My first version let an outvoted replica vote as a witness until it had reloaded, which began a new tie in 3 of 6 placements.

**Tests.** The first three of `Tie`, in six placements each.

**What is left.** A damaged replica answers until the next comparison. That [cannot be ended](../comparing-replicas.md#why-wrong-answers-from-bad-memory-cannot-be-ended), and is one of the manual's limits.
[A further fault during a tie](fault_during_tie_spreads_damage.md) was fixed later.
