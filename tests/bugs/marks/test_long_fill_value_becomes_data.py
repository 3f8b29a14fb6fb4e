"""A float64 that equals the declared fill value of a convertible float32 array is moved off that
value, and counts as data.

Trigger: no fault. In Python, `fill=-999999999.0`, and the model puts that very number for land. It
is stored as -999999936, beside the fill value. Any fill value whose digits float32 cannot keep does
it, such as -99999999 or -2147483647. docs/precision.md advises an attribute, but nothing is
refused.
Cause: `_encode` in bindings/python/sluice/_model.py rounds the fill value to float32 and forgets
the number that was given. `AsWrittenInFloat64` in src/packing/conversion.cpp guesses it from the
shortest digits, and moves every other float64 that rounds to the mark.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug


@open_bug("long_fill_value_becomes_data")
def test_long_fill_value_becomes_data(lab: Lab, trigger: bool) -> None:
    land = -999999999.0 if trigger else -999.9
    client = lab.up().connect()

    def put() -> None:
        sst = sluice.Array("sst", "float32", 4, fill=land, convertible=True)
        layout = sluice.Declaration([sst], consumers={"g": 1})
        with client.writer("s") as writer:
            writer.put(0, {"sst": np.array([10, 20, land, 30])}, layout)

    if refusal := error_of(put):
        assert trigger
        assert isinstance(refusal, sluice.errors.InvalidArgumentError)
        return
    step = client.reader("s", "g").next()
    found, shown = step["sst"].statistics(), step.to_xarray()["sst"].values
    expect(found.mean == 20 and np.isnan(shown[2]), f"land counts as sea: {found}, {shown}")
