# adios_between_steps

**Found by** a model, testing the connectors.

**How it showed.** `BetweenStepPairs` was always false, so a program that asks it before `BeginStep` began a step twice.

**Cause.** ADIOS2 answers from a flag in its engine, which it does not set for a plugin.

**Fix.** The plugin sets the flag after each call that may begin or end a step, and checks its place at `Open` by a probe.

**Test.** `test_adios_between_steps`, in tests/bugs/adios.

**Cost.** More of ADIOS2's private layout is relied on.
