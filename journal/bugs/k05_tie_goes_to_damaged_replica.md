# k05_tie_goes_to_damaged_replica

**Open. No fix was built.**

**Found by** a model, reading [how replicas are compared](../comparing-replicas.md).

**How it shows.** Only in the simulator, where a test changes one replica's memory while the third voter is down. No signal, partition or fault of a disk is known to do that.

**Cause.** Two hashes differ, and the tie goes to the first in the log. Two replicas alone cannot show which is right.

**What a fix needs.** A third opinion. Each could replay its copy on disk, which helps unless that was written after the damage.

**Test.** `Referee.ATieDoesNotGoToTheDamagedReplica`, which expects its last check to fail.
