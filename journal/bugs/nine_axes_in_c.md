# nine_axes_in_c

**Found by** a model, testing the clients.

**How it showed.** An array of nine axes gave `invalid_argument` in C and Fortran, and `too_large` in C++.

**Cause.** The C boundary had one code for all of its refusals.

**Fix.** It gives `too_large`, as for every other limit.

**Test.** `mistakes.f90`.

**Cost.** None.
