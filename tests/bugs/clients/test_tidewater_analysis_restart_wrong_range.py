"""The Tidewater example's analysis, started again as the manual says, reports a tidal range from
only the later steps, and exits with 0.

Trigger: an analysis rank is killed, and the user follows docs/restarting.md ("A consumer: start it
again"). This is the program that the README, the Slurm job and the recipes tell a site to copy.
Cause: `bands` in examples/tidewater/analyse.py releases each step while the sums are only in its
memory, against the rule of docs/handoff.md, and nothing checks how many steps it has seen. A rank
that restarts after the last step divides by a count of 0.
"""

import sys

import numpy as np

import sluice
from lab import ROOT, Lab, eventually, expect, open_bug

ANALYSE = ROOT / "examples/tidewater/analyse.py"
SHAPE, FIELDS = (240, 360), ("depth", "eta", "u", "v")


@open_bug("tidewater_analysis_restart_wrong_range")
def test_tidewater_analysis_restart_wrong_range(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--memory", "128MiB")
    client = cluster.connect()
    arrays = [sluice.Array(name, "float64", SHAPE) for name in FIELDS]
    layout = sluice.Declaration(arrays, consumers={"analysis": 1})
    command = [sys.executable, "-B", ANALYSE, lab.folder, 1, 0]

    analysis = lab.spawn(*command)
    with client.writer("ocean") as model:
        for step, level in enumerate([2.0, -2.0, 0.5, -0.5]):
            if step == 2 and trigger:
                eventually(lambda: not cluster.steps("ocean"), 20)
                analysis.kill()
                analysis.wait()
                analysis = lab.spawn(*command)
            fields = {name: np.full(SHAPE, level if name == "eta" else 1.0) for name in FIELDS}
            model.put(step, fields, layout)

    code = analysis.wait(60)
    found = float(np.load("tidewater.npz")["range"].max()) if code == 0 else None
    expect(
        found == 4.0 or (trigger and code > 0),
        f"it exited with {code} and a tidal range of {found} m, for 4.0 m",
    )
