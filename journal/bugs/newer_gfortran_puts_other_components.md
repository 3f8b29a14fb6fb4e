# newer_gfortran_puts_other_components

**Found by** a model, testing the clients and connectors. Another, testing the first fix, found
`fortran_piece_of_pointers_section`.

**How it showed.** With gfortran 13 to 16, a piece of `p => cells%depth` was acknowledged with other components' bytes.
Such pointers were also misread as shapes, starts, lists and attributes.

**Cause.** Inside `select rank`, gfortran indexes such a section as if it were packed. The module's guard relied on
`associated` then being false, which holds only in gfortran 12.

**Fix.** Under gfortran, the guard reads the span and the element's length from the compiler's own descriptor, and
refuses an array unless both are those of its type. The first fix tried to make such pointers work. Of three ways to
index them, a `bind(c)` procedure was wrong in gfortran 12 and 16 for an 8-byte component of a 12-byte type, a pointer
assignment was wrong in 16, and a dummy pointer of fixed rank was right in both. But for `p(2:5)` the caller itself
computes a wrong address, in a descriptor that looks just like a whole pointer's, so that fix put wrong bytes where
0.4.0 had refused. Comparing the C descriptors of an array and of its section was tried next, and sees nothing in 16.
With the final guard, 18 forms in 5 uses were right or refused in gfortran 12 and 16, but for an associate name of such
a pointer in 12, which is wrong without Sluice too.

**Test.** `test_newer_gfortran_puts_other_components`, and `sections_of_pointers` in
tests/bindings/fortran/handed_over.f90. All of that folder now also runs under the newest gfortran.

**Cost.** The module depends on the layout of gfortran's descriptor, which is part of its ABI.
