"""A worker's step is not freed by a command that only copies its file, which has no values."""

import numpy as np

import sluice
from lab import Lab, expect


def test_copied_view_frees_step_unread(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    layout = sluice.Declaration([sluice.Array("v", "int32", 1000, dims=("x",))])
    with client.writer("s") as writer:
        writer.put(0, {"v": np.arange(7000, 8000, dtype="int32")}, layout)

    tool = "cp" if trigger else "nccopy"
    work = cluster.sluice("work", "s", "keep", "--netcdf", "--", tool, "{file}", "kept-{step}.nc")
    kept = cluster.sluice("run", "--netcdf", "--", "ncdump", "kept-0.nc")
    expect(
        "7999" in kept.text or cluster.steps() == [0],
        f"work exited with {work.code} and freed the step, but its copy gives: {kept.err}",
    )
