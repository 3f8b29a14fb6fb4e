"""The time bounds in a folder of 0.4.0 stay dates when it goes on."""

from functools import partial

import numpy as np

import sluice
from lab import SLUICE, Cluster, Lab, expect, program_of
from lab.archives import opened


def test_old_archive_loses_time_bounds(lab: Lab, trigger: bool) -> None:
    time = sluice.Array(
        "time",
        "float64",
        1,
        dims=("time",),
        units="hours since 2000-01-01",
        attrs={"bounds": "ends"},
    )
    ends = sluice.Array("ends", "float64", (1, 2), dims=("time", "nv"))
    layout, rows = sluice.Declaration([time, ends], consumers={"archive": 1}), []

    def put(cluster: Cluster, job: int) -> None:
        with cluster.connect().writer("s") as model:
            for step in (2 * job, 2 * job + 1):
                model.put(
                    step,
                    {"time": np.array([step + 0.5]), "ends": np.array([[step, step + 1.0]])},
                    layout,
                )

    for job, program in enumerate([program_of("0.4.0") if trigger else SLUICE, SLUICE]):
        cluster = lab.up("--nodes", 3, name=f"job{job}", program=program)
        cluster.call(partial(put, job=job))
        cluster.sluice("archive", "s", "--to", "out", "--mean", 2).must()
        rows.append(opened().ends.values[0])
    expect(
        rows[0].dtype == rows[1].dtype, f"the first row's bounds were {rows[0]}, and are {rows[1]}"
    )
