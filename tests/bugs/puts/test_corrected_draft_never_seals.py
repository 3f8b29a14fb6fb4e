"""After a draft was refused, a new one with the right boxes seals."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect


@pytest.mark.parametrize("way", ["small adds", "buffered adds"])
def test_corrected_draft_never_seals(lab: Lab, trigger: bool, way: str) -> None:
    client = lab.up().connect()
    cells = 4 if trigger and way == "small adds" else 100_000
    buffer = 8 * cells if trigger and way == "buffered adds" else None
    arrays = [sluice.Array(name, "float64", 2 * cells) for name in "uv"]
    layout = sluice.Declaration(arrays, participants=2, consumers={"g": 1})
    first, second = (client.writer("s", rank, run="model") for rank in range(2))
    first.put(0, {name: np.ones(cells) for name in "uv"}, layout)

    def write_from(start: int) -> None:
        with second.begin(0, layout) as draft:
            for name in "uv":
                draft.add({name: np.ones(cells)}, start=(start,), buffer=buffer)

    assert isinstance(error_of(lambda: write_from(cells - 1)), sluice.errors.OverlapError)
    error = error_of(lambda: write_from(cells))
    expect(error is None, f"the corrected draft is refused: {error}")
