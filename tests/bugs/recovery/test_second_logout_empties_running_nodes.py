"""Running nodes keep their steps if /dev/shm is cleared again while they write them back."""

import time
from pathlib import Path

from lab import Lab, expect, run
from lab.flash import content, unreadable

STEPS = range(20)


def log_out() -> None:
    run("sh", "-c", "rm -rf /dev/shm/sluice*")  # The lab's own /dev/shm.


def test_second_logout_empties_running_nodes(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--memory", "256MiB", "--flash", 0)
    for step in STEPS:
        cluster.put(step, content(step))
    assert len(list(Path("/dev/shm").glob("sluice*/arena"))) == 3
    log_out()
    end = time.monotonic() + 8
    while len(list(Path("/dev/shm").glob("*/arena"))) < 2 and time.monotonic() < end:
        time.sleep(0.001)
    if not trigger:
        time.sleep(3)
        cluster.await_protected(3)
    log_out()
    time.sleep(5)
    cluster.reaches(lambda now: now["protected"], 20)
    gone = unreadable(cluster, STEPS)
    expect(not gone, f"no process was stopped, and steps {gone} are lost")
