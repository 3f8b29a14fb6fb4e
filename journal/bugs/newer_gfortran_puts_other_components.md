# newer_gfortran_puts_other_components

**Found by** a model, testing the clients and connectors.

**How it showed.** With gfortran 13 to 16, a piece of `p => cells%depth` was acknowledged with other components' bytes.
Such pointers were also misread as shapes, starts, lists and attributes.

**Cause.** Inside `select rank`, gfortran indexes such a section as if it were packed. The module's guard relied on
`associated` then being false, which holds only in gfortran 12.

**Fix.** Elements are used only through a dummy pointer of fixed rank. Three ways were tried, on an 8-byte component of
a 12-byte type. A `bind(c)` procedure was wrong in gfortran 12 and 16, since that stride is no multiple of the element.
A pointer assignment was right in 12 and wrong in 16. The dummy pointer was right in both. It was wrong to think that no
guard is then needed: if `cells%depth` itself is given where a pointer is expected, both compilers describe `cells`, and
the component's offset is lost. The length of an element in the C descriptor shows just that case, which is still
refused.

**Test.** `test_newer_gfortran_puts_other_components`. All of tests/bindings/fortran now also runs under the newest
gfortran, and no longer accepts a refusal of such a pointer.

**Cost.** None. Most pointers that gfortran 12 used to refuse now work.
