# unwritten_variable_breaks_a_periods_row

**Found by** a model, testing the fixes of archives.

**How it showed.** An archive of means that 0.6.0 had left within a period went on, and `sluice convert` then called a chunk missing. Its model
defined a variable and never wrote it. No release had this.

**Cause.** Archives now keep unwritten variables, so a series began within the period. Readers took a row to lack only what all its steps list as
lacking, and the earlier steps could not list that series.

**Fix.** A step lacks every series that began after it.

**Test.** `test_unwritten_variable_breaks_a_periods_row`.

**Cost.** None.
