"""`get --points` reads the index 1.000 of a table with semicolons as 1, and writes that element
with exit code 0.

Trigger: a continental spreadsheet whose cells group thousands, and stations on round rows. "1.024"
is refused.
Cause: `IndicesOnLine` in apps/picking.cpp knows that a comma beside semicolons is a decimal sign,
but IntegerIn takes the point for one too.
"""

from lab import Lab, expect, open_bug
from lab.points import get_points, profiles, up_with_places


@open_bug("points_misreads_grouped_thousands")
def test_points_misreads_grouped_thousands(lab: Lab, trigger: bool) -> None:
    cluster = up_with_places(lab)

    got, places = get_points(cluster, b"500;9\r\n%s;17\r\n" % (b"1.000" if trigger else b"1000"))

    is_refused = trigger and got.code in (1, 2) and "line 2" in got.err
    expect(
        is_refused or places == profiles((500, 9), (1000, 17)),
        f"exit code {got.code}, and the stations came as {places[:2]}",
    )
