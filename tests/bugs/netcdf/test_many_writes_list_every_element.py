"""Ranks that share a netCDF file, and write a field in many calls."""

import pytest

from lab import KIB, MIB, Lab, expect
from lab.shared_levels import launch


@pytest.mark.parametrize("calls", ["levels", "rows"])
def test_many_writes_list_every_element(lab: Lab, trigger: bool, calls: str) -> None:
    """A rank that writes record by record holds two, in however many calls."""
    lab.up("--memory", "256MiB")
    levels = 257 if trigger else 256
    record = levels * 128 * KIB
    peak = max(memory for memory, _ in launch(calls, 3, levels))
    expect(
        peak < 3 * record + 64 * MIB,
        f"a rank whose part of a record is {record // MIB} MiB took {peak // MIB} MiB",
    )
