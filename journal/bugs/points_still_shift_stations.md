# points_still_shift_stations

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** Tabs with an empty column, a quoted "1,204", a row of empty cells and a lone `###` were misread or
skipped.

**Cause.** Lines were trimmed, and quotes removed, before they were cut into cells.

**Fix.** A quoted line is one cell, and the other three are refused unless they follow the last point.

**Test.** `test_points_still_shift_stations`.

**Cost.** A list of one column may no longer be indented by tabs.
