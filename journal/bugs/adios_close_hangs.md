# adios_close_hangs

**Found by** a model, testing the connectors.

**How it showed.** An MPI writer used `Open`, `Put` and `Close`, and one rank had nothing to put. The job never ended.

**Cause.** `Close` ended the step, which is collective, only on the ranks that had put.

**Fix.** `Close` asks all ranks whether any has put. A program that defines only attributes gets one step, as with BP5. One that defines
variables and puts none gets no step, as with SST.

**Test.** `test_adios_close_hangs`, in tests/bugs/adios.

**Cost.** One reduction in `Close`.
