"""Values that `valid_range` marks as missing do not enter an archived mean."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

import sluice
from lab import Lab, expect
from lab.archives import put_and_archive


def test_mean_counts_values_outside_valid_range(lab: Lab, trigger: bool) -> None:
    marks = {"valid_range": np.array([0, 100], np.float32)} | (
        {} if trigger else {"missing_value": np.float32(-99)}
    )
    cover = sluice.Array("cover", "float32", 2, attrs=marks)

    store = put_and_archive(
        lab.up(),
        [([cover], {"cover": np.array([each, 50], np.float32)}) for each in (50, -99, 50, 50)],
        "--mean",
        4,
    )
    assert store is not None
    mean, beside = store["cover"].values[0]
    assert beside == 50
    expect(mean == 50 or not 0 <= mean <= 100, f"the mean of 50, a gap, 50 and 50 is {mean}")


def test_a_valid_range_takes_no_valid_value_from_a_mean(lab: Lab) -> None:
    def step(most: int) -> tuple[list[sluice.Array], dict[str, NDArray[Any]]]:
        decoded = {"scale_factor": 0.01, "add_offset": 273, "valid_range": [270, 310]}
        wrapped = {"_Unsigned": "true", "valid_range": np.array([0, -6], "int8")}
        arrays = [
            sluice.Array("decoded", "int16", 2, attrs=decoded),
            sluice.Array("wrapped", "int8", 2, attrs=wrapped),
            sluice.Array("rounded", "float32", 2, keep_bits=3, attrs={"valid_max": 63.0}),
            sluice.Array("narrow", "float32", 2, attrs={"valid_max": 0.1}),
            sluice.Array("moving", "int32", 2, attrs={"valid_max": most}),
        ]
        rows = [[2000, -9999], [-7, -1], [63, 99], [0.1, 0.2], [most, 99]]
        return arrays, {a.name: np.array(row, a.dtype) for a, row in zip(arrays, rows, strict=True)}

    store = put_and_archive(lab.up(), [step(1), step(3)], "--mean", 2, "--max", 2)
    assert store is not None
    means = {"decoded": 293, "wrapped": 249, "rounded": 64, "narrow": 0.1, "moving": 2}
    for name, mean in means.items():
        np.testing.assert_allclose(store[name][0], [mean, np.nan], err_msg=name)
        assert np.isnan(store[f"{name}_max"].values[0]).tolist() == [False, True], name
        assert not any(key.startswith("valid_") for key in store[name].attrs)
