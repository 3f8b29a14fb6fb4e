# wait_for_room_adopts_dead_runs_part

**Open.** **Found by** a model, looking for more cases of [an adoption that came too soon](wait_for_declaration_adopts_dead_runs_part.md).

**How it shows.** A model is restarted without a rewind. One rank begins step 1 before it puts step 0, and that put finds no room. Step 0 opens, half of each run.

**Cause.** A rank that waits for a later step's room counts as having gone on.

**Why it stays.** Without that rule, [a relaunched stage whose ranks had run ahead opens no step](relaunched_stage_deadlocks_behind_waiting_step.md). Counting only puts that seal would narrow it, but `Declare` does not say whether its put seals. That was not tried.

**What to do.** Rewind the stream before such a model is restarted.

**Test.** `test_wait_for_room_adopts_dead_runs_part`, which is expected to fail.
