"""Only the owner's account gets at steps; `sluice work --netcdf` gives its tool the step, and a
step is freed only once it has been read. (Nodes refuse another user's folder.)

The owner has a private cluster and the umask 077, and starts in a folder that all may write to,
with the sticky bit, as /tmp or a common scratch folder is. Another account, which has no key, has
made `.sluice-netcdf` there beforehand. Sluice takes that folder as its own and keeps the launch's
settings and views in it, so the other account can rename the launch's folder and put its own in
that place.

- A worker's tool then reads the other account's file in place of the step: 666 for 42. It exits
with 0, and the real step is freed unread. - A model under `sluice run --netcdf` takes the other
account's settings. Its records go to that account's cluster, where that account reads them, and the
owner's cluster has none.

Cause: `LayerSession::Begin` (apps/netcdf_tools.cpp), `WriteBytes`
(bindings/netcdf/settings/journal_file.cpp) and `Place::PrepareNewFile` use `.sluice-netcdf` whoever
owns it, and `LaunchFolder::ReadSettings` and `OpenView` trust what they find there. A client also
accepts another user's cluster file and key, which a node refuses.

Rule: as for a node's folders, refuse a `.sluice-netcdf`, a launch's folder, a stub or notes that
belong to another user than root, or give each account a folder of its own name.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np

import sluice
from lab import Lab, expect, open_bug, run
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


@open_bug("other_account_swaps_launch_folder")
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


@open_bug("other_account_swaps_launch_folder")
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
