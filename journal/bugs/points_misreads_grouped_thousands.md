# points_misreads_grouped_thousands

**Found by** a model, working through reports about other tools.

**How it showed.** Beside semicolons, 1.000 was read as 1.

**Cause.** The point was always taken for a decimal sign.

**Fix.** Unless commas part the cells, such an index is refused if the other reading fits the axis too.

**Test.** `test_points_misreads_grouped_thousands`.

**Cost.** None.
