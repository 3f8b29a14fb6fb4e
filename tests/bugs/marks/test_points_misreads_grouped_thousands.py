"""`get --points` refuses an index that may have its thousands grouped."""

from lab import Lab, expect
from lab.points import get_points, profiles, up_with_places


def test_points_misreads_grouped_thousands(lab: Lab, trigger: bool) -> None:
    cluster = up_with_places(lab)

    got, places = get_points(cluster, b"500;9\r\n%s;17\r\n" % (b"1.000" if trigger else b"1000"))

    is_refused = trigger and got.code in (1, 2) and "line 2" in got.err
    expect(
        is_refused or places == profiles((500, 9), (1000, 17)),
        f"exit code {got.code}, and the stations came as {places[:2]}",
    )
