"""Nodes that use another flash folder than the one that their operator means."""

import shutil
import signal

import pytest
from operating import gives_all, spill

from lab import MIB, Lab, eventually, expect, noise, run


@pytest.mark.parametrize("late", [False, True])
def test_mount_covers_flash(lab: Lab, late: bool) -> None:
    """An empty cluster's hosts reboot, and mount their flash just after the nodes have started."""
    device, mount_point = lab.folder / "device", lab.folder / "nvme"
    device.mkdir()
    mount_point.mkdir()
    run("mount", "--bind", device, mount_point).must()
    cluster = lab.up("--flash", "400MiB", "--flash-dir", mount_point)
    cluster.power_off()
    if late:
        run("umount", mount_point).must()
    cluster.up()
    if late:
        eventually(lambda: len(list(mount_point.iterdir())) == 3, 5)
        run("mount", "--bind", device, mount_point).must()

    for step in range(4):
        put = cluster.try_put(step, noise(20 * MIB, step), wait=20)
        expect(put.code == 0, f"the nodes never use the device: {put}")


@pytest.mark.parametrize("copied", [False, True])
def test_new_flash_dir_ignored(lab: Lab, copied: bool) -> None:
    """Flash is copied to a new device, and the old one is cleared once the nodes run again."""
    old, new = lab.folder / "old", lab.folder / "new"
    cluster = lab.nodes(3, "--flash", "400MiB", "--flash-dir", old)
    cluster.start_all()
    steps = spill(cluster)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    run(*(["cp", "-a"] if copied else ["mv"]), old, new).must()

    if copied:
        cluster.start(0, "--flash-dir", new)
        expect(eventually(lambda: not cluster.running()), "it went on in the old --flash-dir")
        shutil.rmtree(old)
    for node in range(3):
        cluster.start(node, "--flash-dir", new)
    cluster.await_protected(3)
    expect(gives_all(cluster, steps), "the steps were not found in the new --flash-dir")
