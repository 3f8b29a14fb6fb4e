"""A scaled value is missing if neither its stored nor its decoded number is in range."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import put_and_archive


def test_mean_counts_values_between_valid_ranges(lab: Lab, trigger: bool) -> None:
    as_in_ncep_reanalysis = {
        "scale_factor": np.array(0.01, "float32"),
        "add_offset": np.array(512.81, "float32"),
        "valid_range": np.array([185.16, 331.16], "float32"),
    }
    air = sluice.Array("air", "int16", 1, attrs=as_in_ncep_reanalysis)
    stored = [-22281, 0 if trigger else 1000]  # 290 K, and then 513 K or 523 K.
    steps = [([air], {"air": np.array([number], "int16")}) for number in stored]
    store = put_and_archive(lab.up("--nodes", 3), steps, "--mean", 2)
    assert store is not None
    expect(np.isnan(store.air.values).all(), f"the mean is {store.air.values} K")
