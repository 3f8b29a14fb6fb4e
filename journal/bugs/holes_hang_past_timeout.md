# holes_hang_past_timeout

**Found by** a model, testing the client libraries. A model that tested the connectors found it too, as `holes_freeze_client`.

**How it showed.** With 400,000 cells put against a list in two bands of levels, a get that met a hole had not returned 40 s into a timeout of 5 s, and the process's own stream was reported lost. `to_xarray` of 100 cells among 10 million took 29 s.

**Cause.** `Uncovered` cut at the middle cover of its list, which for two sorted runs peels off one box at a time. It ran on the client's loop. And `to_xarray` asked for the holes of the whole array, and walked them in Python.

**Fix.** It cuts at the median face, on an axis where that splits few covers. It leaves the loop when it is long: see [long work in clients](../long-work-in-clients.md). A get and `to_xarray` look for holes only within their selection's bounds, through the new `HolesWithin`, and the mask is made by sums over corners, with no loop in Python.

**Test.** `test_holes_hang_past_timeout`, `Box.FindingHolesTakesNoTimeThatGrowsWithTheSquareOfTheCovers`, `BackgroundWorkTest`, and `test_scattered_holes_among_zeros_are_found_in_any_selection`.

**Cost.** Holes may be cut into other boxes than before. They cover the same elements.
