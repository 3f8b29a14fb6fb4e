# fortran_forwarded_texts_dropped

**Found by** a model, fixing [fortran_assumed_texts_dropped](fortran_assumed_texts_dropped.md).

**How it showed.** Under gfortran 12, texts of assumed size that the program passes on through its own argument of assumed rank make an empty attribute.

**Cause.** The compiler's refusal sees only the last call, and at run time it describes them like an empty array.

**What was tried.** A pointer argument shows the true bounds, which tell `names(*)` from an empty temporary. Built and run, that refused the empty sections
`x(3:1)` and `x(1:-1)`, which right programs make. And `names(0:*)` has the very bounds of an empty temporary.
An argument of assumed shape would not compile with an assumed size, but misreads pointers to components.

**Fix.** The two look alike, so the library asks. `set_attribute` refuses an empty list of texts under every compiler, and `set_empty_texts` means one.
The probe of what size the compiler gives an empty temporary is gone. `dims` needs no such rule, since its length must equal the number of axes.

**Test.** `test_fortran_forwarded_texts_dropped`, and `handed_over.f90` in tests/bindings.

**Cost.** A program whose list of texts may be empty needs an `if`.
