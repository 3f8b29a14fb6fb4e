"""In a convertible float16 array with two large marks, the `_FillValue` that was put reads back as
the `missing_value`.

Trigger: `_FillValue` is 1e20 and `missing_value` 1e30. Both are stored as 65504, and the
declaration is accepted. A C, Fortran or ADIOS2 reader that masks `== _FillValue` then takes 1e30
for data.
Cause: `RecastAs` in src/packing/short_conversion.cpp. Each mark overwrites the last, so the last
one wins.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug("float16_fill_reads_as_other_mark")
def test_float16_fill_reads_as_other_mark(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    marks = {"_FillValue": 1e20} | ({"missing_value": 1e30} if trigger else {})
    layout = sluice.Declaration(
        [sluice.Array("t", "float16", 2, attrs=marks, convertible=True)], consumers={"g": 1}
    )
    with client.writer("s") as model:
        model.put(0, {"t": np.array([1, 1e20])}, layout)
    got = client.reader("s", "g").next()["t"].read(out=np.empty(2))
    expect(got[1] == 1e20, f"1e20 was put, and {got[1]} is read")
