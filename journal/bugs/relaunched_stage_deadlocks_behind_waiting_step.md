# relaunched_stage_deadlocks_behind_waiting_step

**Found by** a model, testing the clients.

**How it showed.** One rank of a stage died, and the other ran ahead until a step had no room. In the next launch no step ever opened. No release had this.

**Cause.** The rank that ran ahead [cannot repeat its parts](relaunched_stage_strands_sealed_step.md), and its next step waits for their room.

**What was tried.** A rank that waited for room adopted its earlier parts. That [opened mixed steps](wait_for_room_adopts_dead_runs_part.md), and was undone.

**Fix.** In 0.6.0, [a run is named, and not guessed](../named-writers.md). The rank that ran ahead is refused at its first put, before it waits for room, and is told the name to continue.

**Tests.** `test_relaunched_stage_deadlocks_behind_waiting_step`.
