"""A launch starts its archive again after an outage or a kill, so its model keeps getting room.

The test gives the archive a patience of 3 s, and the model one of 25 s, to be quick.
"""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from lab import Lab, eventually, expect
from lab.netcdf_models import ARCHIVE, command_of, in_archive

MODEL = """
import time
file = create()
file.createDimension("many", 1 << 20)
file.createVariable("noise", "f4", ("time", "many"))
for record in range(40):
    write(file, record, record)
    file["noise"][record] = np.random.rand(1 << 20)
    file.sync()
    while not os.path.exists("outage is over"):
        time.sleep(0.05)
file.close()
"""


@pytest.mark.parametrize("fault", ["outage", "kill"])
def test_outage_stops_the_archive_for_good(lab: Lab, trigger: bool, fault: str) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    options = (*ARCHIVE, "--wait", "25s", "--archive-options", "--wait 3s")
    with Path("said").open("w") as said:
        job = lab.spawn(*command_of(MODEL, *options), stderr=said, stdout=subprocess.DEVNULL)
    cluster.await_status(lambda now: [each["freed_steps"] for each in now["streams"]] == [1])
    if trigger and fault == "kill":
        children = Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()
        os.kill(int(children[-1]), signal.SIGKILL)
    elif trigger:
        nodes = [node["pid"] for node in cluster.nodes()]
        for pid in nodes:
            os.kill(pid, signal.SIGSTOP)
        eventually(lambda: "has stopped" in Path("said").read_text(), 24)
        for pid in nodes:
            os.kill(pid, signal.SIGCONT)
        cluster.await_protected(3)
    Path("outage is over").touch()
    code = job.wait()
    told = [line for line in Path("said").read_text().splitlines() if "has stopped" in line]
    expect(code == 0 and len(in_archive()) == 40, f"the launch gave {code}: {told}")
