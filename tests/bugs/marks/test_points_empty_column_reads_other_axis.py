"""`get --points` refuses an empty cell."""

from lab import Lab, expect
from lab.points import get_points, profiles, up_with_places


def test_points_empty_column_reads_other_axis(lab: Lab, trigger: bool) -> None:
    cluster = up_with_places(lab)

    got, places = get_points(cluster, b"14,\n1,\n" if trigger else b"14,9\n1,3\n")

    is_refused = got.code in (1, 2) and "line 1" in got.err
    expect(
        is_refused if trigger else places == profiles((14, 9), (1, 3)),
        f"exit code {got.code}, with {len(places)} elements: {places[:4]}",
    )
