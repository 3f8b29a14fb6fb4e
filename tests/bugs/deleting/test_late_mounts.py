"""Hosts reboot, and their nodes start before their flash is mounted."""

import os
import shutil
import signal
from functools import partial
from pathlib import Path

import pytest
from operating import gives_all

from lab import (
    KIB,
    MIB,
    PATIENCE,
    Lab,
    LocalCluster,
    Outcome,
    declaration,
    error_of,
    eventually,
    expect,
    filled,
    run,
)
from lab.cluster import Status

SIZE = 10 * MIB
DATA_LOST = 6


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
    # A step takes more room if a node is shunned during its put, and then evicts another.
    evicted = {step["step"] for step in status["buffers"] if step["memory_bytes"] == 0}
    for step in evicted:
        cluster.release(step).must()
    kept = {step: steps[step] for step in set(on_flash(status)) - evicted}
    assert kept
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
    expect(gives_all(cluster, kept), "the nodes gave up their flash while steps needed it")


def start_without_kept_step(lab: Lab) -> LocalCluster:
    """Step 2 is released, and kept for observers on a device that is not mounted."""
    device = lab.folder / "scratch"
    cluster = lab.up("--flash", "200MiB", "--flash-dir", device)
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    for step in range(3):
        writer.put(step, filled(SIZE), declaration(SIZE, keep_newest=True))
    cluster.await_status(lambda now: 2 in on_flash(now))
    for _ in range(3):
        reader.next().release()
    cluster.power_off()

    device.rename(lab.folder / "unmounted")
    device.mkdir()
    cluster.up()
    return cluster


def mount(lab: Lab) -> None:
    (lab.folder / "scratch").rename(lab.folder / "covered")
    (lab.folder / "unmounted").rename(lab.folder / "scratch")


def observe(cluster: LocalCluster, step: int = 2) -> Outcome:
    return cluster.sluice("get", "s", step, "--array", "a", "--observe", "-o", "-", "--wait", 2)


@pytest.mark.parametrize("restart", [True, False])
def test_kept_step_awaits_no_mount(lab: Lab, restart: bool) -> None:
    """So is one that is released, and kept for observers. Until then it is not called lost."""
    cluster = start_without_kept_step(lab)
    early = observe(cluster)
    expect(early.code not in (0, DATA_LOST), early)
    if restart:
        cluster.kill(how=signal.SIGTERM)
        cluster.up()
    mount(lab)
    expect(eventually(lambda: len(observe(cluster).out) == SIZE), "the step is lost")


@pytest.mark.parametrize("unreleased", [False, True])
def test_late_mount_loses_kept_step(lab: Lab, unreleased: bool) -> None:
    """Puts that need flash get new folders, and a restart after the mount finds the old ones."""
    cluster = start_without_kept_step(lab)
    client = cluster.connect()
    writer, reader = client.writer("other"), client.reader("other", "g")
    for step in range(12):
        writer.put(step, filled(SIZE), declaration(SIZE), timeout=PATIENCE)
    assert len(list((lab.folder / "scratch").iterdir())) == 3
    for _ in range(12):
        reader.next().release()
    if unreleased:  # Then the nodes first wait for the folders that the mount has covered.
        cluster.put(0, b"unread", stream="third")
    cluster.kill(how=signal.SIGTERM)
    mount(lab)
    cluster.up()
    if unreleased:
        cluster.release(0, stream="third").must()
    expect(eventually(lambda: len(observe(cluster).out) == SIZE), "the step is lost")


def test_kept_step_blocks_drain(lab: Lab) -> None:
    """A kept step that parity has rebuilt does not leave a node without flash, or stall a drain."""
    flash = ["--flash", "400MiB", "--flash-dir", lab.folder / "scratch"]
    cluster = lab.up("--nodes", 4, "--memory", "128MiB", *flash)
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    for step in range(14):
        writer.put(step, filled(SIZE), declaration(SIZE, keep_newest=True))
    cluster.await_status(lambda now: now["buffers"][-1]["flash_bytes"] > 13 * MIB)
    for _ in range(14):
        reader.next().release()
    (node,) = cluster.nodes(1)
    cluster.power_off()
    shutil.rmtree(node["data_dirs"][1])
    cluster.up()
    cluster.await_protected(4)

    writer = client.writer("other")
    for step in range(13):
        writer.put(step, filled(SIZE), declaration(SIZE))
    cluster.await_status(lambda now: now["buffers"][12]["flash_bytes"] > 10 * MIB)
    drained = cluster.sluice("drain", 3, "--wait", PATIENCE)
    expect(drained.code == 0, drained)


@pytest.mark.parametrize("purged", [True, False])
def test_purged_kept_step_holds_drain(lab: Lab, purged: bool) -> None:
    """Every step is released, the hosts reboot, and their scratch is purged or only moved."""
    device = lab.folder / "scratch"
    cluster = lab.up("--nodes", 4, "--flash", "200MiB", "--flash-dir", device)
    client = cluster.connect()
    with client.writer("s") as writer:
        for step in range(5):
            writer.put(step, filled(SIZE), declaration(SIZE, keep_newest=True))
    cluster.await_status(lambda now: now["buffers"][-1]["flash_bytes"] >= 15 * MIB)
    reader = client.reader("s", "g")
    for _ in range(5):
        reader.next().release()
    cluster.power_off()
    device.rename(lab.folder / "unmounted")
    device.mkdir()
    cluster.up()
    cluster.sluice("drain", 3, "--wait", 10)
    early = observe(cluster, 4)
    expect(early.code not in (0, DATA_LOST), early)
    expect("--discard" in cluster.sluice("status").text, "nothing says how to go on")
    if purged:
        cluster.kill(how=signal.SIGTERM)
        cluster.up("--discard")
    else:
        for folder in (lab.folder / "unmounted").iterdir():
            folder.rename(device / folder.name)
        expect(eventually(lambda: len(observe(cluster, 4).out) == SIZE), "the step is lost")
    drained = cluster.sluice("drain", 3, "--wait", PATIENCE)
    expect(drained.code == 0, drained)


def test_queue_limit_ends_wait_for_mount(lab: Lab) -> None:
    """A put that flash could not help does not make a kept step lost."""
    cluster = start_without_kept_step(lab)
    writer = cluster.connect().writer("other")
    for step in range(2):
        error_of(partial(writer.put, step, filled(KIB), declaration(KIB, queue_limit=1), timeout=3))
    expect(observe(cluster).code != DATA_LOST, "the step is called lost")
    mount(lab)
    expect(eventually(lambda: len(observe(cluster).out) == SIZE), "the step is lost")


def test_pressure_ends_wait_for_mount(lab: Lab) -> None:
    """A kept step is not called lost because puts needed flash before the mount."""
    cluster = start_without_kept_step(lab)
    writer = cluster.connect().writer("other")
    for step in range(12):
        writer.put(step, filled(SIZE), declaration(SIZE), timeout=PATIENCE)
    expect(observe(cluster).code != DATA_LOST, "the step is called lost")
    mount(lab)
    expect(eventually(lambda: len(observe(cluster).out) == SIZE), "the step is lost")
    expect(cluster.reaches(lambda now: now["protected"]), "what was spilled meanwhile is not whole")


def test_late_mount_covers_rebuilt_kept_step(lab: Lab) -> None:
    """Once the device is mounted, the node spills to it, and puts go on."""
    place, disk = lab.folder / "scratch", lab.folder / "disk"
    disk.mkdir()
    cluster = lab.up("--flash", "400MiB", "--flash-dir", place)
    client = cluster.connect()
    with client.writer("s") as writer:
        for step in range(3):
            writer.put(step, filled(SIZE), declaration(SIZE, keep_newest=True))
    cluster.await_status(lambda now: 2 in on_flash(now))
    for opened in client.reader("s", "g"):
        opened.release()
    late, *others = (Path(node["data_dirs"][1]) for node in cluster.nodes())
    cluster.power_off(0)
    shutil.move(late, disk)
    for folder in others:  # The other hosts see no change.
        (disk / folder.name).mkdir()
        run("mount", "--bind", folder, disk / folder.name).must()
    cluster.up()
    eventually(lambda: sum(any(folder.iterdir()) for folder in place.iterdir()) == 3, 6)
    cluster.reaches(lambda now: now["protected"], 3)
    run("mount", "--rbind", disk, place).must()

    writer = client.writer("other")
    for step in range(12):
        error = error_of(partial(writer.put, step, filled(SIZE), declaration(SIZE), timeout=10))
        expect(error is None, f"put {step} waits beside empty flash")
