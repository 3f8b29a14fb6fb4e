# returning_folders_cost_steps_in_memory

**Fixed.** It lost a step, and said so.

**Found by** `test_a_step_in_the_wrong_folders_is_waited_for_too`, which failed once after passing in three full runs.

**How it showed.** Nodes that 0.3.0 had run in wrong folders were restarted with their true ones, one at a time, each when `sluice status` showed the last as `up`. That is what the manual says to do.
The ledger was salvaged all the same, and the step that was only in memory was `data_lost`.

**Cause.** The upgrade had no part in it. A node that changes folders leaves its memory behind, and with it the ledger's log. `up` meant only that the node had rebuilt its fragments. Its log comes with its vote,
which waits until the disks know of the new process. With a slow disk the fragments came first, the next node was restarted, and two of three logs were gone.
`protected` does wait for the vote, but it cannot guide this procedure, since the withheld steps stay unprotected until the last folder is back.

There was a second hole, which the test had stepped around by comparing process ids. Until a new process has joined, the ledger's `up` is that of the last one.

**Wrong guess.** The first record of this bug said that no host rebooted. The test does empty each node's memory, and a change of folders does the same to a real node.

**The missing rule.** A node is shown as `up` only once its process has taken over all that its last one held. Until it has joined, and has its vote if it is a voter, it is `recovering`.
The ledger's own state is as before, because repeats of puts wait for `recovering` nodes and must not wait for a disk.

**Test.** `NodeStateTest.OnceAVoterIsShownAsUpTheNextMayLoseItsMemory` stalls the simulated disks for 3 s, and failed every time with the same message.
