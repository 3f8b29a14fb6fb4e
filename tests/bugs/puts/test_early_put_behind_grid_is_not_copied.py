"""A buffered put gives its arrays back while it has no room, also behind a put of fixed arrays."""

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_early_put_behind_grid_is_not_copied(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array("t", "float64", 1000), sluice.Array("depth", "f8", 4, fixed=trigger)]
    layout = sluice.Declaration(arrays, consumers={"g": 1}, queue_limit=1)
    field, grid = np.ones(1000), {"depth": np.ones(4)}
    with client.writer("s") as earlier:
        earlier.put(0, {"t": field} | grid, layout)  # Nobody releases it, so step 1 has no room.

    writer = client.writer("s")
    writer.start_put(1, grid, layout, seal=False, timeout=5)
    pending = writer.start_put(1, {"t": field}, layout, buffer=field.nbytes, timeout=5)
    error = error_of(pending.wait_copied)
    expect(error is None, f"the arrays were not copied: {error}")
