"""An int64 array that first comes after the archive's first step reads back rounded, though it has
no holes.

Trigger: an array of 64-bit ids, hashes or nanosecond times that step 0 lacks, such as particles
that are released later, and the manual's `xarray.open_zarr`. Four different ids read as one. The
same array is exact if step 0 has it. The bytes on disk are right.
Cause: `AddNewArrays` in src/archive/series/intake.cpp gives a late integer array a fill value, so
xarray turns it into float64.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import put_and_archive


@open_bug("late_int64_array_is_rounded_in_archive")
def test_late_int64_array_is_rounded_in_archive(lab: Lab, trigger: bool) -> None:
    ids = 2**60 + np.arange(4)
    sst, particles = sluice.Array("sst", "float32", 4), sluice.Array("id", "int64", 4)
    without = ([sst], {"sst": np.ones(4, "float32")})
    full = ([sst, particles], {"sst": np.ones(4, "float32"), "id": ids})

    store = put_and_archive(lab.up(), [without if trigger else full, full])
    if store is None:
        assert trigger
        return
    read = [int(each) for each in store["id"].sel(step=1).values]
    expect(read == ids.tolist(), f"the ids {ids.tolist()} read as {read}")
