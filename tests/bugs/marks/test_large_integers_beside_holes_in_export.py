"""An export keeps integers beyond 2^53 exact beside holes, and says how xarray must read them."""

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.archives import opened


@pytest.mark.parametrize(("dtype", "large"), [("int64", -(2**60)), ("uint64", 2**63)])
def test_large_integers_beside_holes_in_export(
    lab: Lab, trigger: bool, dtype: str, large: int
) -> None:
    cluster = lab.up("--nodes", 3)
    ids = [1, 2, large + 1 if trigger else 3]
    layout = sluice.Declaration([sluice.Array("id", dtype, 4)])
    with cluster.connect().writer("s") as model:
        model.put(0, {"id": np.array(ids, dtype)}, layout)
    done = cluster.sluice("export", "--to", "saved").must()

    is_advised = "mask_and_scale=False" in done.text
    stored = opened("saved/s/0", consolidated=False, mask_and_scale=not is_advised)["id"]
    expect(stored.values[:3].tolist() == ids, f"it shows {stored.values}, after {done}")
    assert is_advised == trigger
    assert stored.values[3] == stored.attrs["_FillValue"] if trigger else np.isnan(stored.values[3])
