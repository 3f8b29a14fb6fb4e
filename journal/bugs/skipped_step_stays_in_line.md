# skipped_step_stays_in_line

**Found by** a model, reviewing admission.

**How it showed.** A put of 100 MiB timed out beside a backlog, and the model went on to a step of 1 MiB. That waited
too, beside free memory.

**Cause.** Only a stream's first step without room is offered any, and it stays in line after its put has timed out.

**Fix.** A writer's calls run in order. So one that declares a later step, while the step in line lacks its rank, shows that the step in line cannot be
finished first. That later step may overtake, with the room of a backlog. All that its stream holds behind the skipped step must leave that step its room
once the earlier ones are freed, so a model that comes back to it cannot deadlock.

Two other signs were weighed by reading. To let any later step overtake would take memory from a step whose put still waits. To let the skipped step
expire would have it given up or aborted, though its model may still put it.

**Still open in part.** The skipped step keeps its window, so it holds up other streams' backlogs. A script has no writer, and its puts may run at once,
so its later steps still wait. Readers wait for the skipped step until it is put or aborted.

**Test.** `test_skipped_step_stays_in_line` and `test_later_steps_leave_a_skipped_one_its_room`.

**Cost.** A skipped step that is put after all may have to wait for more releases in other streams.
