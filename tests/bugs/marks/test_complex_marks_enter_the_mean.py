"""A complex array's missing values stay out of its means."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import put_and_archive


def test_complex_marks_enter_the_mean(lab: Lab, trigger: bool) -> None:
    kind = np.complex128 if trigger else np.float64
    tide = sluice.Array("tide", kind, 2, attrs={"missing_value": kind(-999)})

    store = put_and_archive(
        lab.up(), [([tide], {"tide": np.array([each, 1], kind)}) for each in (1, -999)], "--mean", 2
    )
    if store is None:
        assert trigger
        return
    mean, beside = store["tide"].values[0]
    assert beside == 1
    expect(np.isnan(mean) or mean == -999, f"the mean of 1 and a missing value is {mean}")
