"""`statistics` counts values that equal the attribute `missing_value` if they come after its 16th.

Trigger: an array with more than 16 missing values, such as a range of error codes. It is rare, but
nothing is said, and `to_xarray` masks them all.
Cause: `ForEachNamedMark` in src/packing/marks.h takes the first 16. Only docs/precision.md says so,
and only for rounding.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug


@open_bug("statistics_count_late_missing_values")
def test_statistics_count_late_missing_values(lab: Lab, trigger: bool) -> None:
    codes = np.arange(9001, 9021 if trigger else 9017, dtype="int16")
    values = np.concatenate([codes, np.array([1, 2, 3], "int16")])
    array = sluice.Array("a", "int16", values.shape, attrs={"missing_value": codes})
    client = lab.up().connect()
    layout = sluice.Declaration([array], consumers={"g": 1})
    refusal = error_of(lambda: client.writer("s").put(0, {"a": values}, layout))
    if refusal:
        assert "missing_value" in str(refusal)
        return
    found = client.reader("s", "g").next()["a"].statistics()
    expect((found.count, found.max) == (3, 3), found)
