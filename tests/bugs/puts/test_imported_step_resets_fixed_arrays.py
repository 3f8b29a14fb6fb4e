"""Imported steps leave the fixed arrays of their stream's attempt as they were at the export."""

from collections.abc import Iterable

import numpy as np
import pytest

import sluice
from lab import Cluster, Lab, error_of, expect

OLD, NEW = 1.0, 2.0


def put(cluster: Cluster, steps: Iterable[int], grid: float | None) -> None:
    arrays, values = [sluice.Array("tide", "float64", 4)], {"tide": np.zeros(4)}
    if grid is not None:
        arrays.append(sluice.Array("depth", "float64", 4, fixed=True))
        values["depth"] = np.full(4, grid)
    writer = cluster.connect().writer("s")
    for step in steps:
        writer.put(step, values, sluice.Declaration(arrays, consumers={"g": 1}))
    writer.detach()


@pytest.mark.parametrize(("goes_on", "grid"), [(False, NEW), (True, NEW), (True, OLD)])
def test_imported_step_resets_fixed_arrays(
    lab: Lab, trigger: bool, goes_on: bool, grid: float
) -> None:
    cluster = lab.up()
    put(cluster, range(3), OLD)
    cluster.sluice("rewind", "s", 3).must()
    if goes_on:
        put(cluster, [3], NEW)
        put(cluster, [4], None)
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up(name="second")
        cluster.sluice("import", "--from", "saved").must()

    error = error_of(lambda: put(cluster, [5], grid))
    if grid == NEW:
        expect(error is None, f"the right grid was refused: {error}")
    else:
        expect(isinstance(error, sluice.errors.ConflictError), "the grid changed with no rewind")
