"""A seal leaves out a fixed piece only if its step has that."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [sluice.Array("depth", "float64", 6, fill=-1, fixed=True), sluice.Array("t", "float64", 6)],
    participants=2,
    consumers={"g": 1},
)


def test_seal_drops_overlapping_fixed_part(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    own = [sluice.IndexList([0, 1, 2]), sluice.IndexList([3, 4, 5])]
    of_grid = [sluice.IndexList([0, 1, 2, 3]), sluice.IndexList([2, 3, 4, 5])] if trigger else own
    writers = [client.writer("s", rank, run="model") for rank in range(2)]

    def put_step(step: int) -> None:
        for writer, cells, grid in zip(writers, own, of_grid, strict=True):
            if step == 0:
                writer.put(step, {"depth": 1.0 * grid.indices}, LAYOUT, start=grid, seal=False)
            writer.put(step, {"t": np.ones(3)}, LAYOUT, start=cells)

    assert isinstance(error_of(lambda: put_step(0)), sluice.errors.OverlapError) == trigger
    client.abort("s", 0)
    if error_of(lambda: put_step(1)) is None:
        depth = client.reader("s", "g").next()["depth"][:]
        expect((depth == np.arange(6)).all(), f"step 1 had no error, and its depth is {depth}")
