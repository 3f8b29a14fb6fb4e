"""Tidewater's analysis can be started again, after a rewind or after one rank has finished.

Promise: the changelog calls the example's restart mended, and docs/restarting.md says to rewind
for a lost model, and to start a lost consumer again.
"""

import sys
from pathlib import Path

import numpy as np

import sluice
from lab import PATIENCE, ROOT, Cluster, Lab, expect, run, wait_until

ANALYSE = [sys.executable, "-B", ROOT / "examples/tidewater/analyse.py"]
SHAPE, FIELDS = (240, 360), ("depth", "eta", "u", "v")


def model(cluster: Cluster, steps: int, readers: int) -> sluice.Writer:
    arrays = [sluice.Array(name, "float64", SHAPE) for name in FIELDS]
    layout = sluice.Declaration(arrays, consumers={"analysis": readers})
    writer = cluster.connect().writer("ocean")
    for step in range(steps):
        writer.put(step, {name: np.ones(SHAPE) for name in FIELDS}, layout)
    return writer


def test_tidewater_analysis_fails_for_good_after_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--memory", "128MiB")
    writer = model(cluster, 2, 1)
    first = lab.spawn(*ANALYSE, lab.folder, 1, 0)
    wait_until(lambda: not cluster.steps("ocean"), "the analysis")
    first.kill()
    first.wait(PATIENCE)
    if trigger:  # The model has no checkpoint.
        cluster.sluice("rewind", "ocean", 0).must()
        writer = model(cluster, 2, 1)
    writer.close()

    codes = [run(*ANALYSE, lab.folder, 1, 0).code for _ in range(3 if trigger else 1)]
    expect(Path("tidewater.npz").exists(), f"there is no result, and its starts ended with {codes}")


def test_tidewater_rank_that_had_finished_fails(lab: Lab, trigger: bool) -> None:
    """examples/slurm/job.sh has `--kill-on-bad-exit=1`, so that rank would end the others."""
    cluster = lab.up("--memory", "128MiB")
    model(cluster, 1, 2).close()
    if trigger:  # Rank 0 of this launch has died.
        run(*ANALYSE, lab.folder, 2, 1).must()

    ranks = [lab.spawn(*ANALYSE, lab.folder, 2, rank) for rank in range(2)]
    codes = [rank.wait(PATIENCE) for rank in ranks]
    expect(codes == [0, 0], f"the ranks exited with {codes}")
    assert run(*ANALYSE, lab.folder, 2, 0).code == 0
