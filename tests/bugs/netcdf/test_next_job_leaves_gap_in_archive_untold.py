"""A leg that would leave a gap in its archive fails.

A job is killed with its cluster when the model has synced records 0 to 9, and the archive has only
0 to 6. The next job opens the file, and appends.
"""

import os
import signal
import sys
from pathlib import Path

from lab import SLUICE, Lab, expect, wait_until
from lab.archives import steps_in
from lab.dated_models import leg

STORE = "out/his.zarr"
MODEL = """
import os, time, netCDF4
file = netCDF4.Dataset("his.nc", "w", format="NETCDF3_64BIT_OFFSET")
file.createDimension("time", None)
file.createDimension("x", 400)
file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
file.createVariable("u", "f4", ("time", "x"))
for record in range(10):
    while record == 7 and not os.path.exists("go on"):
        time.sleep(0.05)
    file["time"][record] = file["u"][record] = record
    file.sync()
open("checkpoint", "w")
time.sleep(600)
"""


def children_of(pid: int) -> dict[int, bytes]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    pids = [int(word) for each in lists for word in each.read_text().split()]
    return {child: Path(f"/proc/{child}/cmdline").read_bytes() for child in pids}


def test_next_job_leaves_gap_in_archive_untold(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    job = lab.spawn(
        SLUICE, "run", "--netcdf", "his.nc", "--archive", "out", "--", sys.executable, "-c", MODEL
    )
    wait_until(lambda: len(steps_in(STORE)) == 7, "the first records to be archived")
    children = children_of(job.pid)
    (archiver,) = [pid for pid, words in children.items() if b"\0archive\0" in words]
    if trigger:
        os.kill(archiver, signal.SIGSTOP)  # It lags behind the model.
    Path("go on").touch()
    wait_until(Path("checkpoint").exists, "the model's checkpoint")
    wait_until(lambda: trigger or len(steps_in(STORE)) == 10, "the archive to catch up")
    for pid in job.pid, *children:
        os.kill(pid, signal.SIGKILL)
    first.sluice("down", "--dir", first.folder, "--discard").must()

    lab.up("--nodes", 3, name="second")
    second = leg(10, 12, 0, "--archive", "out")
    assert trigger or second.code == 0
    saved = steps_in(STORE)
    expect(
        second.code != 0 or saved == list(range(12)),
        f"the launch exited with 0, and the archive has {saved}. It said: {second.err}",
    )
