# relaunched_stage_deadlocks_behind_waiting_step

**Found by** a model, testing the clients.

**How it showed.** One rank of a stage died, and the other ran ahead until a step had no room. In the next launch no step ever opened. No release had this.

**Cause.** A rank [adopts its earlier parts](relaunched_stage_strands_sealed_step.md) by going on, but the ledger never heard of a put to a step that was declared and waiting. That step waited for the earlier ones' room.

**Fix.** A gateway tells the ledger of a waiting put whose rank has parts to adopt, also of a script's.

**Cost.** A waiting put looks at its stream's unfinished steps once a second.

**Test.** `test_relaunched_stage_deadlocks_behind_waiting_step`.
