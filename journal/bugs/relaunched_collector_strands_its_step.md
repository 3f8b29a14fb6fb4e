# relaunched_collector_strands_its_step

**Found by** a model, testing the clients.

**How it showed.** A stage that fills a step in several puts was launched again in the middle of one. That step never opened. No release had this.

**Cause.** The new launch [cannot repeat the earlier puts](relaunched_stage_strands_sealed_step.md), whose input is released.

**What was tried.** It adopted them by sealing a later step. That [opened mixed steps](wait_for_room_adopts_dead_runs_part.md), and was undone.

**Fix.** In 0.6.0, [a run is named, and not guessed](../named-writers.md). A lone stage has no name unless it is given one, and goes on as in 0.4.0. Under a new name, its first put is refused and gives the old one.

**Tests.** `test_relaunched_collector_strands_its_step` and `test_relaunched_collector_is_told_and_keeps_its_data`.
