"""`sluice work --netcdf` replaces {file} with "the path of a file that has that one step", and a
step is freed only once it has been read.

The tool keeps each step's file: `cp {file} kept-{step}.nc`. (`gzip`, `tar`, `rsync` and a script's
`shutil.copy` are alike.) It exits with 0, every step is released and freed, and `sluice work` exits
with 0 without a word. But {file} has no values. It is a note of some hundred bytes that points into
the cluster, so each kept file is unreadable, also under `sluice run --netcdf`, and the data is
gone. `nccopy` in place of `cp` keeps it.

Cause: `Work::WorkOn` (apps/work_command.cpp) releases on the exit code alone. Nothing checks that
the layer has opened the view that `LayerSession::HandOver` (apps/netcdf_tools.cpp) made. The
writing side has such a guard: "no file that matches ... went to Sluice".

Rule: a stand-in that passes for a file must not be taken as read unless the layer has served it. So
the layer leaves a remark when it opens a view, and `work` fails a command that left none.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug("copied_view_frees_step_unread")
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
