# points_empty_column_reads_other_axis

**Found by** a model, working through reports about other tools.

**How it showed.** Lines such as `14,` were read as points along one axis.

**Cause.** Separators were turned into spaces.

**Fix.** A line is cut into cells, and each must be one index.

**Test.** `test_points_empty_column_reads_other_axis`.

**Cost.** None.
