# fortran_texts_misread

**Found by** a model, testing the fix of [fortran_list_attribute_misread](fortran_list_attribute_misread.md).

**How it showed.** Under gfortran 12, `dims=names` with `names => axes%name` took letters of the neighbouring component.

**Cause.** The same fault of the compiler as with numbers. The guard had seemed impossible for texts, since gfortran 12 misreads the elements of an assumed-rank character argument.

**Fix.** It reads a whole section of one rightly. So texts are copied that way, and such a pointer is refused as for numbers. A `bind(c)` helper read every case rightly, but would
ask more of other compilers. My first version refused an empty `pack`, which gfortran describes exactly like an array of assumed size.

**Test.** `texts`, in `handed_over.f90`.

**Cost.** Texts of the wrong rank are refused at run time, and no longer by the compiler. A whole array of assumed size, which did not compile before, counts as empty.
