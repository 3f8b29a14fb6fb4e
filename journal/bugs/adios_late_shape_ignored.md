# adios_late_shape_ignored

**Found by** a model, testing the clients.

**How it showed.** A writer called `SetShape` between its last `Put` and `EndStep`. Readers got `1 2 0 0` where BP5 gives `1 2`.

**Cause.** The shape was recorded in `Put`.

**Fix.** `EndStep` and `Close` take each global array's shape from the IO.

**Test.** `test_adios_late_shape_ignored`, in tests/bugs/adios.

**Cost.** One look-up for each array and step.
