"""After a second run has been refused, the first can finish its step, as in 0.6.0."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect, open_bug


@pytest.mark.parametrize("way", ["plain", "shared", "released"])
def test_refused_run_leaves_its_grid(lab: Lab, trigger: bool, way: str) -> None:
    client = lab.up("--nodes", 3).connect()
    arrays = [sluice.Array(name, "float64", 2) for name in "tu"]
    arrays.append(sluice.Array("x", "float64", 2, fixed=True, shared=way == "shared"))
    layout = sluice.Declaration(arrays, consumers={"g": 1})

    def launch(run: str, first: int, grid: float, value: float, *, ends: bool = True) -> None:
        writer = client.writer("s", run=run)
        writer.put(first, {"x": np.full(2, grid)}, layout, seal=False)
        for step in range(first, 2):
            writer.put(step, {"t": np.full(2, value)}, layout, seal=False)
            if step == 0 or ends:
                writer.put(step, {"u": np.full(2, value)}, layout)

    launch("a", 0, 7.0, 1.0, ends=False)
    if way == "released":
        client.reader("s", "g").next().release()
    refusal = error_of(lambda: launch("b", 1, 8.0 if trigger else 7.0, 2.0))
    assert isinstance(refusal, sluice.errors.ConflictError)
    error = error_of(lambda: launch("a", 1, 7.0, 1.0))
    expect(error is None, f"the first run cannot go on: {error}")


@open_bug("refused_run_leaves_its_grid")
def test_refused_run_leaves_its_grid_in_a_first_step(lab: Lab, trigger: bool) -> None:
    """No step is complete, so the ledger has no grid to compare the second run's with."""
    client = lab.up("--nodes", 3).connect()
    arrays = [sluice.Array(name, "float64", 2, fixed=name == "x") for name in "xtu"]
    layout = sluice.Declaration(arrays, consumers={"g": 1})

    def launch(run: str, **values: float) -> None:
        writer = client.writer("s", run=run)
        for name, value in values.items():
            writer.put(0, {name: np.full(2, value, "f8")}, layout, seal=name == "u")

    launch("a", t=1)
    refusal = error_of(lambda: launch("b", x=8 if trigger else 7, t=2))
    assert isinstance(refusal, sluice.errors.ConflictError)
    error = error_of(lambda: launch("a", t=1, x=7, u=1))
    expect(error is None, f"the first run cannot go on: {error}")
