"""After a rewind, a missing part of a fixed array is refused, whatever others have gained."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [sluice.Array("depth", "float64", 6, fill=-1, fixed=True), sluice.Array("t", "float64", 2)],
    participants=2,
    consumers={"g": 1},
)


def test_lost_part_of_grid_hides_behind_new_part(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()

    def run(step: int, *parts: list[sluice.Piece]) -> None:
        for rank, grid in enumerate(parts):
            field = sluice.Piece("t", np.ones(1), (rank,))
            with client.writer("s", rank, run=f"from-{step}") as writer:
                writer.put(step, [field, *grid], LAYOUT)

    west, middle, land = (
        sluice.Piece("depth", np.full(2, value), (start,))
        for start, value in [(0, 10.0), (2, 20.0), (4, -1.0)]
    )
    run(0, [west], [middle])
    client.rewind("s", 1)
    error = error_of(lambda: run(1, [], [middle, land] if trigger else [middle]))
    if not isinstance(error, sluice.errors.ConflictError):
        expect(False, f"step 1 has the depth {client.observer('s').open(1)['depth'][:]}")
