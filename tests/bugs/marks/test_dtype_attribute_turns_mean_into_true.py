"""A mean drops the attributes that describe its array's type."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import put_and_archive


def test_dtype_attribute_turns_mean_into_true(lab: Lab, trigger: bool) -> None:
    ice = sluice.Array("ice", "int8", 2, attrs={"dtype": "bool"} if trigger else {})

    store = put_and_archive(
        lab.up(),
        [([ice], {"ice": np.array([each, 0], np.int8)}) for each in (1, 0, 0, 0)],
        "--mean",
        4,
    )
    if store is None:
        assert trigger
        return
    share = store["ice"].values[0].tolist()
    expect(share == [0.25, 0], f"ice in one step of four, and in none, gives the shares {share}")
