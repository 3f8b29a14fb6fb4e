"""The `missing_value` or `_FillValue` of a complex array is averaged as data.

Trigger: `--mean` of a complex field, such as a tide's amplitude, whose mark is an attribute and
whose gaps move. The mean of 1 and the mark -999 is -499.
Cause: src/archive/series/sums.cpp (AddMarks) handles only real types, both of the attribute and of
the array.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import put_and_archive


@open_bug("complex_marks_enter_the_mean")
def test_complex_marks_enter_the_mean(lab: Lab, trigger: bool) -> None:
    kind = np.complex128 if trigger else np.float64
    tide = sluice.Array("tide", kind, 2, attrs={"missing_value": kind(-999)})

    store = put_and_archive(
        lab.up(), [([tide], {"tide": np.array([each, 1], kind)}) for each in (1, -999)], "--mean", 2
    )
    if store is None:
        assert trigger
        return
    mean, beside = store["tide"].values[0]
    assert beside == 1
    expect(np.isnan(mean) or mean == -999, f"the mean of 1 and a missing value is {mean}")
