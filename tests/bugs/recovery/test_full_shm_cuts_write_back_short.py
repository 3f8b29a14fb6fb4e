"""Running nodes keep their steps if another program fills /dev/shm while they write them back.

Trigger: /dev/shm is cleared at a logout. Once the nodes have begun to move their arenas, a
neighbour takes all room as it comes free, and keeps it for 35 s. The control has no neighbour.
"""

import contextlib
import os
import time
from pathlib import Path

from lab import MIB, Lab, expect, shell
from lab.flash import content, unreadable

STEPS = range(20)


def take_all_room(seconds: float) -> None:
    with Path("/dev/shm/neighbour").open("wb") as file:
        taken, end = 0, time.monotonic() + seconds
        while time.monotonic() < end:
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), taken, MIB)
                taken += MIB
        file.truncate(0)


def test_full_shm_cuts_write_back_short(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--memory", "256MiB", "--flash", 0)
    for step in STEPS:
        cluster.put(step, content(step))
    room = os.statvfs("/dev/shm")  # The lab's own.
    used = (room.f_blocks - room.f_bfree) * room.f_frsize
    shell(f"mount -o remount,size={used + 8 * MIB} /dev/shm; rm -rf /dev/shm/sluice*")
    end = time.monotonic() + 20
    while not any(Path("/dev/shm").glob("*/arena")) and time.monotonic() < end:
        time.sleep(0.001)
    if trigger:
        take_all_room(35)

    cluster.reaches(lambda now: now["protected"], 30)
    gone = unreadable(cluster, STEPS)
    expect(not gone, f"no process was stopped, and steps {gone} are lost")
    logs = "".join(log.read_text() for log in cluster.folder.glob("node-*/node.log"))
    expect("could not write all its memory back" not in logs, "a node has lost part of its memory")
