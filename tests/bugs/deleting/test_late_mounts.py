"""Hosts reboot, and their nodes start before their flash is mounted."""

import os
import signal

from operating import gives_all

from lab import MIB, Lab, eventually, expect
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
