"""`get --points` takes a spreadsheet's error cell for a comment, so the station is dropped and each
later one moves up a place.

Trigger: a failed lookup in a table saved by a spreadsheet that is not English: "#NV;#NV" in German,
"#N/D" in Spanish. The English "#SPILL!" and a narrow column's "###" do the same. The output has no
labels, so the wrong profile goes by the station's name.
Cause: `kErrors` in apps/picking.cpp knows seven English spellings, and calls any other "#" a
comment.
"""

from lab import Lab, expect, open_bug
from lab.points import get_points, up_with_places


@open_bug("points_error_cell_drops_station")
def test_points_error_cell_drops_station(lab: Lab, trigger: bool) -> None:
    cluster = up_with_places(lab)
    error = b"#NV" if trigger else b"#N/A"

    got, places = get_points(cluster, b"14;9\r\n%s;%s\r\n1;3\r\n" % (error, error))

    expect(
        got.code in (1, 2) and "line 2" in got.err,
        f"exit code {got.code}, and the three stations came as {places[:2]}",
    )
