"""An early put does not give its arrays back while it has no room, if it follows a fixed array's.

Cause: `MustLoadInTurn` in src/client/writing/fixed_order.cpp makes a seal wait for its turn before
it copies anything, if a started put of a new writer's fixed arrays is ahead of it.

Rule: the caller's own pieces are copied at once, apart from those that the writer may add.
"""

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
