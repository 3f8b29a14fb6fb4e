"""Hosts reboot, and their nodes start before their flash is mounted."""

import os
import signal

import pytest
from operating import gives_all

from lab import MIB, Lab, declaration, eventually, expect, filled, open_bug
from lab.cluster import Status


def on_flash(status: Status) -> list[int]:
    return [step["step"] for step in status["buffers"] if step["flash_bytes"] >= 15 * MIB]


def test_late_mount_loses_unevicted_steps(lab: Lab) -> None:
    """Steps that were on flash, and still in memory too, are back once the device is mounted."""
    device = lab.folder / "scratch"
    cluster = lab.up("--flash", "200MiB", "--flash-dir", device)
    steps = {step: os.urandom(10 * MIB) for step in range(3)}
    for step, data in steps.items():
        cluster.put(step, data)
    status = cluster.await_status(lambda now: now["protected"] and len(on_flash(now)) >= 2)
    assert all(step["memory_bytes"] > 0 for step in status["buffers"])
    cluster.sluice("rewind", "other", 0).must()  # Returns once the ledger is on disk.
    cluster.power_off()

    unmounted = device.rename(lab.folder / "unmounted")
    device.mkdir()
    cluster.up()
    eventually(lambda: len(list(device.iterdir())) == 3, 10)
    cluster.kill(how=signal.SIGTERM)
    device.rename(lab.folder / "covered")
    unmounted.rename(device)
    cluster.up()
    kept = {step: steps[step] for step in on_flash(status)}
    expect(gives_all(cluster, kept), "the nodes gave up their flash while steps needed it")


@pytest.mark.parametrize(
    "restart", [True, pytest.param(False, marks=open_bug("kept_step_awaits_no_mount"))]
)
def test_late_mount_loses_kept_step(lab: Lab, restart: bool) -> None:
    """So is one that is released, and kept for observers."""
    size = 10 * MIB
    device = lab.folder / "scratch"
    cluster = lab.up("--flash", "200MiB", "--flash-dir", device)
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    for step in range(3):
        writer.put(step, filled(size), declaration(size, keep_newest=True))
    cluster.await_status(lambda now: 2 in on_flash(now))
    for _ in range(3):
        reader.next().release()
    cluster.power_off()

    unmounted = device.rename(lab.folder / "unmounted")
    device.mkdir()
    cluster.up()
    eventually(lambda: len(list(device.iterdir())) == 3, 10)
    if restart:
        cluster.kill(how=signal.SIGTERM)
    device.rename(lab.folder / "covered")
    unmounted.rename(device)
    cluster.up()
    get = ("get", "s", 2, "--array", "a", "--observe", "-o", "-")
    expect(eventually(lambda: len(cluster.sluice(*get).out) == size, 20 if restart else 3), "lost")
