# relaunched_stage_deadlocks_behind_waiting_step

**Open,** as a wait that is reported. **Found by** a model, testing the clients.

**How it showed.** One rank of a stage died, and the other ran ahead until a step had no room. In the next launch no step ever opened. No release had this.

**Cause.** The rank that ran ahead [cannot repeat its parts](relaunched_stage_strands_sealed_step.md), and its next step waits for their room.

**What was tried.** A rank that waited for room adopted its earlier parts. That [opened mixed steps](wait_for_room_adopts_dead_runs_part.md), and was undone.

**What to do.** Give all launches one `$SLUICE_RUN`, or accept the parts as the readers' error says. Every step then arrives.

**Tests.** `test_relaunched_stage_deadlocks_behind_waiting_step` is expected to fail, and `test_readers_are_told_how_to_let_a_relaunched_stage_go_on` passes.
