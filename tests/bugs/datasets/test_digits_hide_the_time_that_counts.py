"""Means and files by the calendar go by a time that can be counted, if the step has one."""

import numpy as np
import pytest

from lab import Cluster, Lab, expect, program_of


def put(cluster: Cluster, units: str) -> None:
    import sluice  # Of the cluster's release.

    arrays = [
        sluice.Array("time", "float64", units=units),
        sluice.Array("hours", "float64", units="hours since 2000-01-01"),
        sluice.Array("a", "float64", 2, dims="x"),
    ]
    with cluster.connect().writer("s") as model:
        for step in range(4):
            values = {"time": 20000101 + step / 2, "hours": 12.0 * step, "a": [1.0, 2.0]}
            put = {name: np.array(value) for name, value in values.items()}
            model.put(step, put, sluice.Declaration(arrays, consumers={"archive": 1}))


@pytest.mark.parametrize("is_old", [False, True])
def test_digits_hide_the_time_that_counts(lab: Lab, trigger: bool, is_old: bool) -> None:
    units = "day as %Y%m%d.%f" if trigger else "1"
    cluster = lab.up("--nodes", 3, **({"program": program_of("0.6.0")} if is_old else {}))  # type: ignore[arg-type]
    cluster.call(lambda its: put(its, units))
    archived = cluster.sluice("archive", "s", "--to", "out", "--mean", "day")
    expect(archived.code == 0, archived.err)
    if is_old:
        cluster.upgrade()
    converted = cluster.sluice("convert", "out", "--to", "a.nc", "--per", "day")
    expect(converted.code == 0, converted.err)
