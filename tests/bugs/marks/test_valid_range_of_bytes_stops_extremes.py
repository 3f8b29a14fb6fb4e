"""An element outside `valid_range` is missing in an archive's row, and stops nothing.

Sea ice is stored in such bytes, with the flags 251 to 255.
"""

from typing import Any

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.archives import put_and_archive


@pytest.mark.parametrize("kind", ["flags", "unsigned"])
def test_valid_range_of_bytes_stops_extremes(lab: Lab, trigger: bool, kind: str) -> None:
    dtype, most = ("uint8", 250) if kind == "flags" else ("int8", 255)
    attrs: dict[str, Any] = {} if kind == "flags" else {"_Unsigned": "true"}
    if trigger:
        attrs["valid_range"] = [0, most]
    values = np.array([0, 100, 254, 255], np.uint8)
    step = [sluice.Array("a", dtype, 4, attrs=attrs)], {"a": values.view(dtype)}

    store = put_and_archive(lab.up(), [step] * 2, "--max", 2)
    expect(store is not None, "the archive refuses a whole array at its first step")
    assert store is not None
    wanted = np.where((values > most) & trigger, np.nan, values)
    expect(np.array_equal(store["a_max"][0], wanted, equal_nan=True), store["a_max"].values)


@pytest.mark.parametrize(
    ("dtype", "least", "most"), [("uint8", 0, 250), ("uint8", 1, 255), ("int8", -128, 126)]
)
def test_steps_may_hold_every_byte(lab: Lab, dtype: str, least: int, most: int) -> None:
    rows = np.stack([np.roll(np.arange(256), shift) for shift in range(4)]).astype(dtype)
    array = sluice.Array("a", dtype, 256, attrs={"valid_range": [least, most]})
    steps = [([array], {"a": row}) for row in rows]
    store = put_and_archive(lab.up(), steps, "--min", 2, "--mean", 2)
    assert store is not None
    periods = np.where((rows < least) | (rows > most), np.nan, rows).reshape(2, 2, -1)
    np.testing.assert_array_equal(store["a_min"], periods.min(1))
    np.testing.assert_array_equal(store["a"], periods.mean(1))
