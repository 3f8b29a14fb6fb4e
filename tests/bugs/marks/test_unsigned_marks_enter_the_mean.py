"""The missing values of an `_Unsigned` array are archived and averaged as data.

Trigger: an int8 or int16 array with netCDF's `_Unsigned = "true"` and `_FillValue = -1`, as
satellite products have, which has holes or first comes after the archive's first step. It is then
stored twice as wide, so -1 becomes 255 while the mark stays -1: xarray shows 255 in plain steps,
and means, minima and maxima include it. Variant, with no holes: the mark is given as the unsigned
number (`missing_value = 255`). xarray masks that in the steps, but the mean of 5 and a missing
value is 130.
Cause: src/archive/storage.cpp (Encode) widens the elements as unsigned, but StoredAttributes leaves
the marks alone, and `Sums` in series/sums.cpp (AddMarks) fits them to the signed stored type.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archive, opened


@open_bug("unsigned_marks_enter_the_mean")
def test_unsigned_marks_enter_the_mean(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cover = sluice.Array("cover", "int8", 3, attrs={"_Unsigned": "true", "_FillValue": np.int8(-1)})
    layout = sluice.Declaration([cover], consumers={"archive": 1})
    length = 2 if trigger else 3  # Nobody puts the last element.
    with cluster.connect().writer("s") as writer:
        for step, row in enumerate([[10, 10, 10], [20, -1, 20]]):
            writer.put(step, [sluice.Piece("cover", np.array(row[:length], np.int8), (0,))], layout)

    if archive(cluster, "--mean", 2).code != 0:
        expect(cluster.steps() == [0, 1], "the steps were refused, but released")
        return
    mean = opened().cover.values[0]
    assert mean[0] == 15
    expect(np.isnan(mean[1]), f"the mean of 10 and a missing value is {mean[1]}")
