# fortran_empty_texts_refused

**Found by** a model, testing the fix of [fortran_texts_misread](fortran_texts_misread.md).

**How it showed.** An empty array of texts, as from `pack`, was refused.

**Cause.** gfortran describes it exactly like an array of assumed size.

**Fix.** Both count as empty.

**Test.** The Fortran tests in tests/bindings. The finder's own program was not kept.

**Cost.** [fortran_assumed_texts_dropped](fortran_assumed_texts_dropped.md).

**Since 0.4.0** every empty list of texts is refused, and has [a call of its own](fortran_forwarded_texts_dropped.md).
