"""`get --points` refuses a spreadsheet's error cell, in any language."""

from lab import Lab, expect
from lab.points import get_points, up_with_places


def test_points_error_cell_drops_station(lab: Lab, trigger: bool) -> None:
    cluster = up_with_places(lab)
    error = b"#NV" if trigger else b"#N/A"

    got, places = get_points(cluster, b"14;9\r\n%s;%s\r\n1;3\r\n" % (error, error))

    expect(
        got.code in (1, 2) and "line 2" in got.err,
        f"exit code {got.code}, and the three stations came as {places[:2]}",
    )
