"""A restarted rank of a mesh finishes its step, though its first put now has the grid too."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [sluice.Array(name, "float64", 6, fixed=name == "depth") for name in ("depth", "t", "u")],
    participants=2,
    consumers={"g": 1},
)


def test_restart_with_listed_grid_spoils_step(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()

    def run(rank: int, steps: list[int], is_killed: bool = False) -> None:
        start = sluice.IndexList(range(rank, 6, 2)) if trigger else (3 * rank,)
        writer = client.writer("s", rank, run="model")
        for step in steps:
            grid = {"depth": np.ones(3)} if step == steps[0] else {}
            writer.put(step, {"t": np.full(3, 1.0 * step)} | grid, LAYOUT, start=start, seal=False)  # type: ignore[arg-type]
            if is_killed and step == steps[-1]:
                return
            writer.put(step, {"u": np.full(3, 1.0 * step)}, LAYOUT, start=start)  # type: ignore[arg-type]
        writer.close()

    run(0, [0, 1], is_killed=True)
    run(0, [1])
    error = error_of(lambda: run(1, [0, 1]))
    expect(error is None, f"the restarted rank made the same calls, and yet: {error}")
    assert (client.reader("s", "g").open(1)["t"][:] == 1).all()
