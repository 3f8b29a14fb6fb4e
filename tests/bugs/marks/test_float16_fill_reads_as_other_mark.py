"""Of two marks that float16 stores alike, `_FillValue` is the one that is read."""

import numpy as np

import sluice
from lab import Lab, expect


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
