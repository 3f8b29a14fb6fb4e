"""An export masks an `_Unsigned` array's `_FillValue`, also beside another fill value."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import opened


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
