# fortran_flags_drop_run_name

**Found by** a model, testing the clients and connectors.

**How it showed.** With the module built under `-fno-realloc-lhs`, `open_writer` crashed or dropped `run`.

**Cause.** It allocated two variables by assignment.

**Fix.** It has no allocatable variables. Allocating them by statements was tried first, and crashed under
`-fno-automatic`, where an unallocated scalar was passed as a wild address.

**Test.** `test_fortran_flags_drop_run_name`.

**Cost.** None.
