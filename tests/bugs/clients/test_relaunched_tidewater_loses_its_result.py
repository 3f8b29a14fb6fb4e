"""Tidewater's analysis gives its result if one rank fails at the end, and all are launched again.

Promise: the changelog calls the example's restart mended, and docs/restarting.md says to start a
consumer again.
"""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np

import sluice
from lab import PATIENCE, ROOT, Lab, expect

ANALYSE = ROOT / "examples/tidewater/analyse.py"
SHAPE, FIELDS = (240, 360), ("depth", "eta", "u", "v")


def test_relaunched_tidewater_loses_its_result(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--memory", "128MiB")
    arrays = [sluice.Array(name, "float64", SHAPE) for name in FIELDS]
    with cluster.connect().writer("ocean") as model:
        fields = {name: np.ones(SHAPE) for name in FIELDS}
        model.put(0, fields, sluice.Declaration(arrays, consumers={"analysis": 2}))

    def srun(step: int) -> list[int]:
        env = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": str(step), "SLURM_STEP_NUM_TASKS": "2"}
        ranks: list[subprocess.Popen[bytes]] = [
            lab.spawn(sys.executable, "-B", ANALYSE, lab.folder, 2, rank, env=os.environ | env)
            for rank in range(2)
        ]
        return [rank.wait(2 * PATIENCE) for rank in ranks]

    full_disk = Path("sums-0.draft")
    full_disk.symlink_to("/dev/full")
    assert srun(0) == [1, 0]
    full_disk.unlink()
    codes = srun(1 if trigger else 0)
    assert cluster.steps("ocean") == []
    expect(Path("tidewater.npz").exists(), f"there is no result, and the ranks exited with {codes}")
