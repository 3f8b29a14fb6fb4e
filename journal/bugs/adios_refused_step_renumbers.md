# adios_refused_step_renumbers

**Found by** a model, testing the clients.

**How it showed.** `EndStep` refused a step whose ranks disagreed. A program that went on put its next step under that number, and readers got a clean end with no sign of the gap.

**Cause.** Only a failure of the put itself stopped the engine.

**Fix.** Any failure of a step's `EndStep` does. If nothing was sent, `Append` needs no rewind.

**Test.** `test_adios_refused_step_renumbers`.

**Cost.** None.
