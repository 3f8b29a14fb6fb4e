"""A refused put of a fixed array leaves its writer's part as it was."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [sluice.Array("depth", "float64", 4, fill=-1, fixed=True), sluice.Array("t", "float64", 4)],
    participants=2,
    consumers={"g": 1},
)
DEPTH = np.arange(1.0, 5)


@pytest.mark.parametrize("first_step", ["completes", "is aborted"])
def test_refused_put_erases_saved_grid(lab: Lab, trigger: bool, first_step: str) -> None:
    client = lab.up("--nodes", 3).connect()
    west, east = (client.writer("s", rank, run="model") for rank in range(2))
    west.put(0, {"depth": DEPTH[:2], "t": np.ones(2)}, LAYOUT)
    pieces = {"depth": DEPTH[2:], "t": np.ones(2)}
    east.put(0, pieces, LAYOUT, start=(2,), seal=first_step == "completes")
    if first_step == "is aborted":
        client.abort("s", 0)

    east.put(1, {"t": np.ones(2)}, LAYOUT, start=(2,))
    if trigger:
        error = error_of(lambda: west.put(1, {"depth": DEPTH[:3]}, LAYOUT, seal=False))
        assert isinstance(error, sluice.errors.OverlapError)
    error = error_of(lambda: west.put(1, {"t": np.ones(2)}, LAYOUT))
    expect(error is None, error)
    depth = client.reader("s", "g").open(1)["depth"][:]
    expect((depth == DEPTH).all(), f"step 1 had no error, and its depth is {depth}")
