"""Values that `valid_range` marks as missing enter an archived mean, which then lies inside that
range and looks valid.

Trigger: a field that marks gaps by CF's `valid_range`, `valid_min` or `valid_max` alone, and gaps
that move, such as clouds or ice. The steps 50, -99, 50, 50 give 12.75. The mean keeps the
attribute, so no reader can tell, and the steps have been freed.
Cause: `Sums` in src/archive/series/sums.cpp knows only `_FillValue` and `missing_value`.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import put_and_archive


@open_bug("mean_counts_values_outside_valid_range")
def test_mean_counts_values_outside_valid_range(lab: Lab, trigger: bool) -> None:
    marks = {"valid_range": np.array([0, 100], np.float32)} | (
        {} if trigger else {"missing_value": np.float32(-99)}
    )
    cover = sluice.Array("cover", "float32", 2, attrs=marks)

    store = put_and_archive(
        lab.up(),
        [([cover], {"cover": np.array([each, 50], np.float32)}) for each in (50, -99, 50, 50)],
        "--mean",
        4,
    )
    if store is None:
        assert trigger
        return
    mean, beside = store["cover"].values[0]
    assert beside == 50
    expect(mean == 50 or not 0 <= mean <= 100, f"the mean of 50, a gap, 50 and 50 is {mean}")
