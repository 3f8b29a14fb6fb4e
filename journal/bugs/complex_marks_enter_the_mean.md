# complex_marks_enter_the_mean

**Found by** a model, following up leads.

**How it showed.** The mean of 1 and the mark -999 was -499.

**Cause.** Marks were taken from attributes only for real types.

**Fix.** Each mark has a real and an imaginary part, whichever of the two is complex.

**Test.** `test_complex_marks_enter_the_mean`.

**Cost.** None.
