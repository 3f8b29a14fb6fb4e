"""An int64 array reads back exactly, also if it comes after the archive's first step."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import put_and_archive


def test_late_int64_array_is_rounded_in_archive(lab: Lab, trigger: bool) -> None:
    ids = 2**60 + np.arange(4)
    sst, particles = sluice.Array("sst", "float32", 4), sluice.Array("id", "int64", 4)
    without = ([sst], {"sst": np.ones(4, "float32")})
    full = ([sst, particles], {"sst": np.ones(4, "float32"), "id": ids})

    store = put_and_archive(lab.up(), [without if trigger else full, full], "--exact-integers")
    assert store is not None
    read = [int(each) for each in store["id"].sel(step=1).values]
    expect(read == ids.tolist(), f"the ids {ids.tolist()} read as {read}")
