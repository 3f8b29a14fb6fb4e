# closed_streams_take_running_window

**Found by** a model, testing room.

**How it showed.** A job made a stream for each output, and its reader was down. Those streams took the reserve, and then all of a running stream's window.

**Cause.** Each closed stream's step ranked as a first step, and a running stream with no step at that moment came after all of them.

**Fix.** What ended streams have left ranks after every living stream's first step. Running streams' floors are also topped up before a newcomer gets anything. See [the design](../needed-steps.md).

**Test.** `test_closed_streams_take_running_window` in tests/bugs/room.

**Cost.** Such streams can still take the reserve, and a running stream's undeclared second step.
