# relaunched_collector_strands_its_step

**Open,** as a wait that is reported. **Found by** a model, testing the clients.

**How it showed.** A stage that fills a step in several puts was launched again in the middle of one. That step never opened. No release had this.

**Cause.** The new launch [cannot repeat the earlier puts](relaunched_stage_strands_sealed_step.md), whose input is released.

**What was tried.** It adopted them by sealing a later step. That [opened mixed steps](wait_for_room_adopts_dead_runs_part.md), and was undone.

**What to do.** Give all launches one `$SLUICE_RUN`, or accept the part.

**Tests.** `test_relaunched_collector_strands_its_step` is expected to fail, and `test_relaunched_collector_is_told_and_keeps_its_data` passes.
