"""A step has the fixed arrays that an earlier step was given, even if those puts timed out."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

GRID = {name: np.arange(4.0) + len(name) for name in ("lon", "lat", "depth", "mask", "area")}
MODEL = sluice.Declaration(
    [sluice.Array(name, "float64", 4, fill=-999, fixed=name in GRID) for name in (*GRID, "t")],
    consumers={"g": 1},
)


def test_later_step_lacks_grid_of_timed_out_put(lab: Lab, trigger: bool) -> None:
    """Without the trigger, one put has all fixed arrays. It times out all the same."""
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    writer = client.writer("s")
    grid = [{name: GRID[name]} for name in GRID] if trigger else [GRID]
    calls = [(pieces, False) for pieces in grid] + [({"t": np.zeros(4)}, True)]

    cluster.pause(0, 1, 2)
    first = [writer.start_put(0, pieces, MODEL, seal=seal, timeout=1) for pieces, seal in calls]
    second = writer.start_put(1, {"t": np.ones(4)}, MODEL)
    assert all(error_of(put.wait) for put in first)
    cluster.resume(0, 1, 2)

    if error_of(second.wait) is None:
        got = client.observer("s").open(1).read(list(GRID))
        wrong = {name: got[name][0] for name in GRID if (got[name] != GRID[name]).any()}
        expect(not wrong, f"step 1 has opened with {wrong}")
    for pieces, seal in calls:
        error = error_of(lambda: writer.put(0, pieces, MODEL, seal=seal))  # noqa: B023
        expect(error is None, f"the repeat is refused: {error}")
