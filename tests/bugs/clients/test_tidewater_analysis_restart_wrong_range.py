"""Tidewater's analysis gives the same result if it is killed and started again."""

import sys

import numpy as np

import sluice
from lab import ROOT, Lab, eventually, expect

ANALYSE = ROOT / "examples/tidewater/analyse.py"
SHAPE, FIELDS = (240, 360), ("depth", "eta", "u", "v")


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
        found == 4.0,
        f"it exited with {code} and a tidal range of {found} m, for 4.0 m",
    )
