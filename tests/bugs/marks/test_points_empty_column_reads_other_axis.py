"""`get --points` takes a file with an empty column for one of fewer axes, and writes other elements
with exit code 0.

Trigger: a table whose second column was not filled in, as pandas writes a column of NaN: "14," on
every line.
Cause: apps/picking.cpp (IndicesOnLine) turns separators into spaces, so an empty cell vanishes.
"""

from lab import Lab, expect, open_bug
from lab.points import get_points, profiles, up_with_places


@open_bug("points_empty_column_reads_other_axis")
def test_points_empty_column_reads_other_axis(lab: Lab, trigger: bool) -> None:
    cluster = up_with_places(lab)

    got, places = get_points(cluster, b"14,\n1,\n" if trigger else b"14,9\n1,3\n")

    is_refused = got.code in (1, 2) and "line 1" in got.err
    expect(
        is_refused if trigger else places == profiles((14, 9), (1, 3)),
        f"exit code {got.code}, with {len(places)} elements: {places[:4]}",
    )
