"""SIGTERM ends `sluice run --archive`, though its cluster has gone."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from lab import SLUICE, Lab, eventually, expect, run, wait_until

MODEL = """
import os, sys, netCDF4
with netCDF4.Dataset("his.nc", "w") as file:
    file.createDimension("time", None)
    file.createVariable("time", "f8", ("time",))[:2] = [0, 1]
print(os.getpid(), flush=True)
sys.stdin.readline()
"""


@pytest.mark.parametrize("model_succeeds", [False, True])
def test_launch_ignores_signals_without_cluster(
    lab: Lab, trigger: bool, model_succeeds: bool
) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    words = (SLUICE, "run", "--netcdf", "his.nc", "--archive", "out", "--", sys.executable, "-c")
    launch = lab.spawn(*words, MODEL, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert launch.stdin
    assert launch.stdout
    model = Path("/proc", launch.stdout.readline().decode().strip())
    log = Path("out/archive.log")
    wait_until(lambda: log.exists() and "step 1" in log.read_text(), "both records are archived")

    if trigger:
        cluster.kill(how=signal.SIGTERM)
    if model_succeeds:
        launch.stdin.close()
    else:
        launch.terminate()
    wait_until(lambda: not model.exists(), "the model has ended")

    def ends_at_signal() -> bool:
        launch.terminate()
        return launch.poll() is not None

    has_ended = eventually(ends_at_signal, 30)
    if not has_ended:
        for child in run("pgrep", "-P", launch.pid, quiet=True).text.split():
            os.kill(int(child), signal.SIGKILL)
        launch.kill()
    expect(has_ended, "the launch has ignored SIGTERM for 30 s")
