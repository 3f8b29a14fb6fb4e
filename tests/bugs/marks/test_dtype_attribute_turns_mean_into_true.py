"""The mean of an int8 array with xarray's attribute `dtype = "bool"` reads as true wherever it is
not 0.

Trigger: a model copies a mask's attributes from a netCDF file that xarray wrote, which stores
booleans so, and it is archived with `--mean`. A share of 0.25 reads as True. The bytes on disk are
right.
Cause: the archive copies every attribute to the mean (src/archive/series/catalog.cpp), also one
that describes the type that it has just changed.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import put_and_archive


@open_bug("dtype_attribute_turns_mean_into_true")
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
