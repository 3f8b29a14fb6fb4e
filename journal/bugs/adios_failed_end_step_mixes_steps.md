# adios_failed_end_step_mixes_steps

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** A writer's `EndStep` threw on one rank, after an outage or an overlap. The program went on, and readers got rank 0's step N with rank 1's step N+1.

**Cause.** Each rank counted only the steps that it had put itself.

**Fix.** The put's outcome is shared, so `EndStep` throws on every rank, and the engine then takes no more. `Append` rewinds to the torn step first. Counting the step on every rank would need no collective, but leaves a step that never completes in front of all later ones. Keeping the blocks for a repeat would mix them with those of a program that goes on.

**Test.** `test_adios_failed_end_step_mixes_steps` and `test_adios_refused_block_mixes_steps`.

**Cost.** A writer's `EndStep` returns only when the slowest rank's put has.
