"""A step is durable again only once a reboot would count the disk that has replaced a lost one.

The power fails as soon as the status says so, and one other disk does not return. Slow syncs widen
the gap.
"""

import shutil

import pytest

from lab import ROOT, THREE, Lab, expect, run, wait_until
from lab.flash import FLASH, put_backlog, unreadable


def test_durable_before_new_disk_is_known(
    lab: Lab, trigger: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    run("cc", "-shared", "-fPIC", ROOT / "tests/bugs/lab/stalls.c", "-o", "stalls.so").must()
    disks = [lab.disk(f"disk-{node}", "400m") for node in THREE]
    cluster = lab.nodes(3, *FLASH)
    for node in THREE:
        cluster.start(node, "--state-dir", disks[node].folder / "state")
    cluster.await_protected(3)
    put_backlog(cluster, range(9))

    def lose_disk(node: int) -> None:
        shutil.rmtree(disks[node].folder / "state")

    with monkeypatch.context() as slow:  # For nodes 0 and 2.
        slow.setenv("LD_PRELOAD", str(lab.folder / "stalls.so"))
        slow.setenv("STALL_SYNC_MS", "700")
        for node in (0, 2):
            cluster.kill(node)
            cluster.start(node)
            cluster.await_protected(3)
    cluster.power_off(1)
    lose_disk(1)
    cluster.await_status(lambda now: now["nodes"][1]["state"] == "dead")
    cluster.start(1)

    client = cluster.connect()
    durable: list[int] = []

    def is_claimed() -> bool:
        status = client.status()
        durable[:] = [step.step for step in status.buffers if step.durable]
        return bool(durable) and (trigger or status.is_protected)

    wait_until(is_claimed, "steps to be durable again")
    cluster.pause(*THREE)
    for disk in disks:
        disk.cut_power()
    cluster.power_off(*THREE)
    for disk in disks:
        disk.mount_again()
    lose_disk(0)

    for node in THREE:
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(status["quorum"], f"steps {durable} were durable, but {status['awaiting']}")
    expect(not unreadable(cluster, durable, 30), "durable steps are lost")
