# wait_for_declaration_adopts_dead_runs_part

**Found by** a model, testing the writers' fixes.

**How it showed.** A model was restarted without a rewind. One rank began step 1 before it put step 0, and waited for another to declare it. Step 0 opened, half of each run.

**Cause.** The gateway took any waiting put for [one that waits for room](relaunched_stage_deadlocks_behind_waiting_step.md).

**Fix.** At first it told the ledger only of puts whose step is declared. Now [no wait adopts a part](wait_for_room_adopts_dead_runs_part.md).

**Test.** `test_wait_for_declaration_adopts_dead_runs_part`.
