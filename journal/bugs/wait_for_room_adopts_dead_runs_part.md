# wait_for_room_adopts_dead_runs_part

**Found by** a model, looking for more cases of [an adoption that came too soon](wait_for_declaration_adopts_dead_runs_part.md). Also `later_seal_adopts_dead_runs_part`.

**How it showed.** A model was restarted without a rewind. One rank began step 1 before it put step 0, and that put sealed or found no room. Step 0 opened, half of each run.

**Cause.** A rank that went on to a later step was taken to have adopted the dead run's part. That was a guess about what the rank would not do next.

**Fix.** Nothing is adopted. A step opens only once one run has put or repeated all of it, or its user has accepted the part. [The design](../one-owner-and-one-run.md#why-no-rank-adopts-a-part) has the narrower rules that were weighed.

**Cost.** A stage that is launched again under another name [waits at any step that both launches put to](relaunched_stage_strands_sealed_step.md), and not only at its last. The manual already asked such a stage for one `$SLUICE_RUN`. Two fields left the log's `Declare`, and one left a step's record.

**Tests.** `test_wait_for_room_adopts_dead_runs_part`, `test_later_seal_adopts_dead_runs_part` and `test_only_an_operator_accepts_a_dead_runs_part`.
