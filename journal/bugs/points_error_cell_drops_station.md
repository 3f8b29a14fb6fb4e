# points_error_cell_drops_station

**Found by** a model, working through reports about other tools.

**How it showed.** The line `#NV;#NV` passed for a comment, so each later station moved up.

**Cause.** Only seven English spellings were known.

**Fix.** A line whose cells are all indices or words like that is a row. So is a lone word with `/`, `!` or `?`.

**Test.** `test_points_error_cell_drops_station`.

**Cost.** None.
