"""Legs whose times have another `add_offset` are ordered by their unpacked times."""

import pytest

from lab import Lab, expect
from lab.netcdf_legs import firsts, launch

LEG = """
with create() as file:
    file["time"].add_offset = {offset}
    for record, time in enumerate({times}):
        file["time"][record] = file["u"][record] = time
"""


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
