# fortran_assumed_texts_dropped

**Found by** a model, as a cost of the fix of [fortran_empty_texts_refused](fortran_empty_texts_refused.md).

**How it showed.** Under flang, a whole array of texts of assumed size made an empty attribute, with no error. gfortran 12 does not compile that call.

**Cause.** Any negative size counted as empty, since gfortran 12 gives some empty arrays the size -1.

**Fix.** The module asks what size its compiler gives an empty temporary. Where that is 0, a negative size is refused.
[fortran_forwarded_texts_dropped](fortran_forwarded_texts_dropped.md) has what is left, and the attempt that failed.

**Test.** `test_fortran_assumed_texts_dropped`, in tests/bindings.

**Cost.** None.

**Since 0.4.0** every empty list of texts is refused, and has [a call of its own](fortran_forwarded_texts_dropped.md).
