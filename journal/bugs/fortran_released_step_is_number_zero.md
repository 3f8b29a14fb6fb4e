# fortran_released_step_is_number_zero

**Found by** a model, testing the clients and connectors.

**How it showed.** After `release`, `number()` gave 0.

**Cause.** A null handle has that number in C.

**Fix.** The step keeps its number and attempt. One that is not open for another reason has -1.

**Test.** `test_fortran_released_step_is_number_zero`.

**Cost.** None.
