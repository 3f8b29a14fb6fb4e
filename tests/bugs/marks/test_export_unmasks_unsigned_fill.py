"""In an export, an `_Unsigned` array whose fill value differs from its `_FillValue` shows its
missing values as data.

Trigger: an int16 array with `_Unsigned = "true"`, `_FillValue = -1` and another declared fill
value, even with no holes. The live step masks -1, and the export gives 65535.
Cause: `KeepFillAttribute` in src/archive/zarr.cpp moves that mark to `missing_value` as the signed
number, which xarray does not convert.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import opened


@open_bug("export_unmasks_unsigned_fill")
def test_export_unmasks_unsigned_fill(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    array = sluice.Array(
        "a",
        "int16",
        2,
        fill=-2 if trigger else -1,
        attrs={"_FillValue": np.int16(-1), "_Unsigned": "true"},
    )
    client = cluster.connect()
    with client.writer("s") as model:
        model.put(0, {"a": np.array([5, -1], np.int16)}, sluice.Declaration([array]))
    assert np.isnan(client.observer("s").open(0).to_xarray()["a"].values[1])

    cluster.sluice("export", "--to", "saved").must()
    value, missing = opened("saved", group="s/0", consolidated=False)["a"].values
    expect(value == 5 and np.isnan(missing), f"5 and a missing value read as {value} and {missing}")
