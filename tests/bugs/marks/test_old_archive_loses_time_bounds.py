"""The time bounds in a folder of 0.4.0 stay dates when it goes on."""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, release, run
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
    for job, program in enumerate([release("0.4.0") / "bin/sluice" if trigger else SLUICE, SLUICE]):
        run(program, "up", "--dir", f"job{job}", "--nodes", 3, "--memory", "64MiB").must()
        with sluice.connect(f"job{job}").writer("s") as model:
            for step in (2 * job, 2 * job + 1):
                model.put(
                    step,
                    {"time": np.array([step + 0.5]), "ends": np.array([[step, step + 1.0]])},
                    layout,
                )
        run(program, "archive", "s", "--to", "out", "--mean", 2, "--cluster", f"job{job}").must()
        rows.append(opened().ends.values[0])
    expect(
        rows[0].dtype == rows[1].dtype, f"the first row's bounds were {rows[0]}, and are {rows[1]}"
    )
