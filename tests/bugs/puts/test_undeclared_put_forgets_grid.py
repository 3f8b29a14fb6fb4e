"""A writer seals no step without the fixed pieces of a failed put that had no declaration."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect

DEPTHS = np.array([10.0, 20.0])
BAY = sluice.Declaration(
    [sluice.Array("depth", "float64", 2, fill=-1, fixed=True), sluice.Array("tide", "float64", 2)],
    participants=2,
    consumers={"maps": 1},
)


@pytest.mark.usefixtures("one_run")
def test_undeclared_put_forgets_grid(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    early, late = (client.writer("s", rank) for rank in range(2))
    of_late = None if trigger else BAY
    early.put(0, {"depth": DEPTHS[:1], "tide": np.zeros(1)}, BAY)
    cluster.sluice("abort", "s", 0).must()
    with pytest.raises(sluice.errors.AbortedError):
        late.put(0, {"depth": DEPTHS[1:], "tide": np.zeros(1)}, of_late, start=(1,))

    early.put(1, {"tide": np.ones(1)}, BAY)
    if error_of(lambda: late.put(1, {"tide": np.ones(1)}, of_late, start=(1,))):
        return  # To be told is right too.
    depth = client.reader("s", "maps").next()["depth"][...]
    expect(depth.tolist() == DEPTHS.tolist(), f"step 1 has the grid {depth}, and no call failed")
