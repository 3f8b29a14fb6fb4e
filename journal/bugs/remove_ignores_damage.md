# remove_ignores_damage

**Found by** a model, testing the operator's commands.

**How it showed.** Node 2 was dead, and node 1 had lost its spill files. `sluice remove 2` exited with 0, and every spilled step
then gave `data_lost`.

**Cause.** A step's absent nodes were those that did not answer or were recovering. A node that knew that it lacked fragments
counted as present.

**Fix.** `protected` and a step's absent nodes use one test, `Surveyor::Serving`: the node answers on both ports, is not dead or
recovering, lacks nothing and has no doubt of its flash. A node's `sound` would not do, since it is false everywhere while any
fragment is misplaced.

**Tests.** `ProtectedTest.ADeadNodeIsNeededWhileALivingOneLacksItsPart`.

**Cost.** The test is by node, not by step. So `remove` is also refused while a second node checks its flash, or rebuilds part of
another step.
