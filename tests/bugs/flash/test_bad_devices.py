"""One node's flash fails, hangs or is full, and the others' is sound."""

import signal
from pathlib import Path

from lab import MIB, Lab, Nodes, Status, expect, noise, run, wait_until

STEP_BYTES = 12 * MIB


def start_with_backlog(lab: Lab, devices: list[Path], steps: int) -> Nodes:
    cluster = lab.nodes(len(devices), "--flash", "1GiB")
    for node, device in enumerate(devices):
        cluster.start(node, "--flash-dir", device)
    cluster.await_protected(len(devices))
    for step in range(steps):
        cluster.put(step, noise(STEP_BYTES, step))
    return cluster


def evicted(cluster: Nodes) -> list[int]:
    return [step["step"] for step in cluster.status()["buffers"] if step["memory_bytes"] == 0]


def is_noticed(status: Status) -> bool:
    return not status["protected"] or any(node["repaired_bytes"] for node in status["nodes"])


def test_failed_flash_never_repaired(lab: Lab) -> None:
    """What a dead device held is rebuilt on other nodes, if its own has no room for it."""
    devices = [lab.folder / f"nvme{node}" for node in range(6)]
    cluster = start_with_backlog(lab, devices, 30)
    devices[5].rename(lab.folder / "gone")
    cluster.await_status(is_noticed)
    expect(cluster.reaches(lambda status: status["protected"]), "it stays unprotected")


def test_k25_hung_flash(lab: Lab) -> None:
    """Gets go around a device that hangs, and what it held is rebuilt."""
    devices = [lab.folder / f"nvme{node}" for node in range(5)]
    behind = lab.folder / "behind"
    for folder in (behind, devices[4]):
        folder.mkdir(mode=0o700)
    device = lab.spawn("bindfs", "-f", behind, devices[4])
    wait_until(devices[4].is_mount, "the device")
    cluster = start_with_backlog(lab, devices, 14)
    steps = evicted(cluster)[:3]
    assert steps
    device.send_signal(signal.SIGSTOP)
    try:
        cluster.await_status(is_noticed)
        for step in steps:
            expect(cluster.gives(step, noise(STEP_BYTES, step), wait=10), f"no step {step}")
        expect(cluster.reaches(lambda status: status["protected"]), "it stays unprotected")
    finally:
        device.send_signal(signal.SIGCONT)


def test_evicted_before_it_is_on_flash(lab: Lab) -> None:
    """Full devices hold no eviction back, and only what every node has written is durable."""
    cluster = lab.nodes(6)
    for node in range(6):
        cluster.start(node, "--flash", "1GiB" if node < 4 else "8MiB")
    cluster.await_protected(6)
    for step in range(20):
        if cluster.try_put(step, noise(STEP_BYTES, step), wait=6).code != 0:
            break
    with_parity = STEP_BYTES * 5 // 4
    steps = [step for step in cluster.status()["buffers"] if step["state"] == "ready"]
    early = [step for step in steps if max(step["memory_bytes"], step["flash_bytes"]) < with_parity]
    assert early, "no step left memory before it was wholly on flash"
    expect(not any(step["durable"] for step in early), early)
    expect(all(step["flash_bytes"] >= with_parity for step in steps if step["durable"]), steps)

    cluster.kill(4, 5)
    cluster.start(4, "--flash", "1GiB")
    cluster.start(5, "--flash", "1GiB")
    numbers = {step["step"] for step in early}
    cluster.await_status(lambda now: numbers <= {s["step"] for s in now["buffers"] if s["durable"]})
    cluster.power_off(*range(6))
    for node in range(6):
        cluster.start(node, "--flash", "1GiB")
    for number in numbers:
        expect(cluster.gives(number, noise(STEP_BYTES, number)), f"step {number} was durable")


def test_remounted_flash_takes_no_writes(lab: Lab) -> None:
    """A file system fails, and is mounted again under the running nodes, which then spill again."""
    disk, place = lab.folder / "disk", lab.folder / "scratch"
    for folder in (disk, place):
        folder.mkdir()
    device = lab.spawn("bindfs", "-f", disk, place)
    wait_until(place.is_mount, "the device")
    cluster = lab.up("--flash", "400MiB", "--flash-dir", place)
    device.kill()
    device.wait()
    run("umount", "-l", place).must()
    lab.spawn("bindfs", "-f", disk, place)
    wait_until(place.is_mount, "the device")
    for step in range(10):
        put = cluster.try_put(step, noise(STEP_BYTES, step), wait=30)
        expect(put.code == 0, put)
