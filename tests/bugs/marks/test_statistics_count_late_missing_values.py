"""`statistics` leaves out every value of `missing_value`, or says that there are too many."""

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_statistics_count_late_missing_values(lab: Lab, trigger: bool) -> None:
    codes = np.arange(9001, 9021 if trigger else 9017, dtype="int16")
    values = np.concatenate([codes, np.array([1, 2, 3], "int16")])
    array = sluice.Array("a", "int16", values.shape, attrs={"missing_value": codes})
    client = lab.up().connect()
    layout = sluice.Declaration([array], consumers={"g": 1})
    client.writer("s").put(0, {"a": values}, layout)
    found = client.reader("s", "g").next()["a"].statistics()
    expect((found.count, found.max) == (3, 3), found)

    for step, count in (1, 256), (2, 257):
        array = sluice.Array("a", "float64", 2**18, attrs={"missing_value": np.arange(count)})
        layout = sluice.Declaration([array], consumers={"g": 1})
        client.writer("s").put(step, {"a": np.arange(2.0**18)}, layout)
    observer = client.observer("s")
    assert observer.open(1)["a"].statistics().min == 256
    assert "missing values" in str(error_of(observer.open(2)["a"].statistics))
