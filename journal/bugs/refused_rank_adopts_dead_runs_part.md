# refused_rank_adopts_dead_runs_part

**Found by** a model, testing the clients.

**How it showed.** A model was restarted without a rewind. A put got `conflict`, and the step still opened, half of each run.

**Cause.** A put that was refused for its declaration did not count as a dispute. And a rank adopted its old part as soon as it began the next step, which a later dispute did not undo.

**Fix.** At first any refusal for good undid the step's adoptions. Now [no rank adopts a part](wait_for_room_adopts_dead_runs_part.md), and such a refusal only keeps a named script from accepting one.

**Cost.** A mistaken `sluice declare` of such a step also leaves it for the operator to accept.

**Test.** `test_refused_rank_adopts_dead_runs_part`.
