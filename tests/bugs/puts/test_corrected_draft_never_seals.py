"""After a draft was refused for good, a new one with the right boxes gets `cancelled` for ever.

Cause: src/client/draft_calls.cpp keeps a buffered add's call in `background`, so its `Notice` is
never marked as seen, though the draft has given its error. `DraftState::NoteUnsavedIn` likewise
notes the adds that were held behind a refused one with a `Notice` that nobody can mark.

Rule: once a draft has given its caller a refusal for good, that counts as seen for all its adds, at
least for the seal of a later draft.
"""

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
