# fortran_upper_bound_refused

**Found by** a model, testing the clients.

**How it showed.** `sluice_piece` of an allocatable whose last upper bound is -1, such as `temp(nz, 0:n-1)` on a rank with no cells, was
refused as an assumed-size array.

**Cause.** gfortran marks an assumed size by a last upper bound of -1, and a pointer dummy keeps its caller's bounds.

**Fix.** The piece describes a section of the pointer, whose bounds start at 1.

**Test.** `handed_over.f90`.

**Cost.** None.
