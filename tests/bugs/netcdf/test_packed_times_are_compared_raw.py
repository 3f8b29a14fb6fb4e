"""Two legs whose times have the same units and another `add_offset` are ordered by raw values.

Cause: `OrderOf` in bindings/netcdf/layer/times.cpp compares values before it looks at `is_packed`,
and `TimeOf` does not unpack them.

Rule: a time is unpacked when it is noted.
"""

import pytest

from lab import Lab, expect, open_bug
from lab.netcdf_legs import firsts, launch

LEG = """
with create() as file:
    file["time"].add_offset = {offset}
    for record, time in enumerate({times}):
        file["time"][record] = file["u"][record] = time
"""


@open_bug("packed_times_are_compared_raw")
@pytest.mark.parametrize(
    ("legs", "right"),
    [
        ([([1, 2], 0.0), ([3, 4], 3.0)], [1, 2, 3, 4]),
        ([([101, 102], 101.0), ([50, 51], 0.0)], [101, 102]),
    ],
    ids=["later", "earlier"],
)
def test_packed_times_are_compared_raw(
    lab: Lab, trigger: bool, legs: list[tuple[list[int], float]], right: list[int]
) -> None:
    cluster = lab.up("--nodes", 3)
    for times, offset in legs:
        ended = launch(LEG.format(times=times, offset=offset if trigger else 0.0))
    expect(firsts(cluster) == right, f"the stream has the hours {firsts(cluster)} after {ended}")
