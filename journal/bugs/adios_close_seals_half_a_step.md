# adios_close_seals_half_a_step

**Found by** a model, looking for puts that are sealed on a guess.

**How it showed.** A writer called `BeginStep`, put one of its two blocks, and called `Close`, as a program does on its way out after an error.
The step was published, and the stream ended as if all were well. What nobody put reads as 0.

**Cause.** `Close` called `EndStep`, as BP5 does. A file can be thrown away after a failed run, but a stream's readers have used the step by then.

**Fix.** `Close` throws on every rank if a step was begun and has puts, and changes nothing, so the program can still finish that step.
A begun step with no puts is dropped. Puts without any `BeginStep` still make a step at `Close`, since such a program has no other way to end one.

**Test.** `test_adios_close_seals_half_a_step`, in tests/bugs/adios.

**Cost.** A program that leaves out its last `EndStep` works with BP5, and must now add it. The `Close` of ADIOS2's own streaming engine, SST, calls no `EndStep` either, to judge by its source.
