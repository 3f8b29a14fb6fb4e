"""A restarted rank may repeat a sealed step, though it has to give its fixed arrays again."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect, open_bug


@open_bug("restart_adds_fixed_arrays_singly")
@pytest.mark.usefixtures("one_run")
def test_restart_adds_fixed_arrays_singly(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    grid = {"x": np.arange(4.0), "y": np.ones(4)}
    arrays = [sluice.Array(name, "float64", 4, fixed=name in grid) for name in "txy"]
    layout = sluice.Declaration(arrays, consumers={"g": 1})

    def run(first: int) -> None:
        writer = client.writer("s")
        for step in range(first, 2):
            with writer.begin(step, layout) as draft:
                draft.add({"t": np.full(4, float(step))})
                if step == first:
                    for some in [{name: grid[name]} for name in grid] if trigger else [grid]:
                        draft.add(some)
        writer.detach()

    run(0)
    error = error_of(lambda: run(1))
    expect(error is None, f"the same values are refused: {error}")
