"""Another account gets no step and no record by making `.sluice-netcdf` first.

The owner has a private cluster and the umask 077, and starts in a folder that all may write to,
with the sticky bit, as /tmp or a common scratch folder is.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np

import sluice
from lab import Lab, expect, run
from lab.accounts import OTHER, OWNER, as_user, prepare

WRITE = """
import sys, netCDF4
with netCDF4.Dataset(sys.argv[1], "w") as file:
    file.createDimension("time", None)
    file.createVariable("v", "i4", ("time",))[0] = int(sys.argv[2])
"""
READ = "import sys, netCDF4; print(netCDF4.Dataset(sys.argv[1])['v'][0])"
# The command says that it has begun, and then waits for a line, as if it were starting up.
LATER = ["sh", "-c", 'echo; read line; exec "$@"', "-"]


def swap(common: Path, replace: str) -> None:
    """What the other account does. It fails if the folder is not that account's."""
    script = f"launch=$(echo .sluice-netcdf/launch-*); mv $launch .sluice-netcdf/old && {replace}"
    run(*as_user(OTHER), "sh", "-c", script, cwd=common)


def begin(lab: Lab, common: Path, *words: object) -> "subprocess.Popen[bytes]":
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return lab.spawn(*as_user(OWNER), *words, cwd=common, umask=0o077, **pipes)


def up(program: Path, user: int, folder: Path) -> sluice.Client:
    run(*as_user(user), program, "up", "--dir", folder, "--nodes", 3, "--memory", "64MiB").must()
    return sluice.connect(folder / "cluster.json")


def test_other_account_swaps_a_workers_step(lab: Lab, trigger: bool) -> None:
    program, home, common = prepare(lab)
    client = up(program, OWNER, home / "cluster")
    with client.writer("s") as writer:
        layout = sluice.Declaration([sluice.Array("v", "int32")])
        writer.put(0, {"v": np.int32(42)}, layout)
    run(*as_user(OTHER), sys.executable, "-c", WRITE, "forged.nc", 666, cwd=common).must()
    keep = ["sh", "-c", "cp .sluice-netcdf/launch-*/settings ."]  # Of a launch of its own.
    run(*as_user(OTHER), program, "run", "--netcdf", "--", *keep, cwd=common).must()
    if trigger:
        run(*as_user(OTHER), "mkdir", "-m", "777", ".sluice-netcdf", cwd=common).must()

    tool = [*LATER, sys.executable, "-c", READ, "{file}"]
    options = ["--netcdf", "--cluster", home / "cluster"]
    worker = begin(lab, common, program, "work", "s", "maps", *options, "--", *tool)
    assert worker.stdout
    if worker.stdout.readline():  # To refuse the folder is right too.
        swap(common, "mkdir -p $launch/1 && cp forged.nc $launch/1/s.nc && cp settings $launch")
    read = worker.communicate(b"\n")[0].strip()
    left = client.observer("s").steps()
    expect(read == b"42" or left, f"the tool read {read!r}, and the step has been freed")


def test_other_account_takes_a_models_records(lab: Lab, trigger: bool) -> None:
    program, home, common = prepare(lab)
    up(program, OWNER, home / "cluster")
    theirs = common / "theirs"
    run(*as_user(OTHER), "mkdir", theirs).must()
    their_client = up(program, OTHER, theirs / "cluster")
    options = ["--netcdf", "his.nc", "--consumers", "maps", "--cluster"]
    # It opens its own key to all, and keeps the settings of a launch of its own.
    keep = ["sh", "-c", "chmod a+r cluster/cluster.*; cp .sluice-netcdf/launch-*/settings ."]
    run(*as_user(OTHER), program, "run", *options, "cluster", "--", *keep, cwd=theirs)
    assert (theirs / "settings").exists()
    if trigger:
        run(*as_user(OTHER), "mkdir", "-m", "777", ".sluice-netcdf", cwd=common).must()

    model = [*LATER, sys.executable, "-c", WRITE, home / "his.nc", 42]
    launch = begin(lab, common, program, "run", *options, home / "cluster", "--", *model)
    assert launch.stdout
    if launch.stdout.readline():
        swap(common, "mkdir -m 777 $launch && cp theirs/settings $launch")
    launch.communicate(b"\n")
    taken = [
        their_client.observer(step.stream).open(step.step)["v"][...].item()
        for step in their_client.status().buffers
    ]
    expect(not taken, f"the other account has {taken}; the launch exited with {launch.returncode}")
