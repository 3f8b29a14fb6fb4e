"""A flash folder that a late mount covered is left under the mount point."""

import pytest
from operating import gives_all, spill

from lab import Lab, eventually, expect, run

TRY_AGAIN = 75


@pytest.mark.parametrize("late_before", [False, True])
def test_covered_flash_passes_for_device(lab: Lab, late_before: bool) -> None:
    """Steps on flash survive a late mount, also if the mount was late at the boot before."""
    device, mount_point = lab.folder / "device", lab.folder / "nvme"
    device.mkdir()
    mount_point.mkdir()
    if not late_before:
        run("mount", "--bind", device, mount_point).must()
    cluster = lab.up("--flash", "400MiB", "--flash-dir", mount_point)
    if late_before:
        run("mount", "--bind", device, mount_point).must()
    steps = spill(cluster)
    assert gives_all(cluster, steps)
    cluster.sluice("rewind", "unused", 0).must()  # Waits for the ledger's copies on disk.

    cluster.power_off()
    run("umount", mount_point).must()
    cluster.sluice("up", "--dir", cluster.folder, "--wait", 10)
    meanwhile = cluster.get(min(steps), wait=5)
    run("mount", "--bind", device, mount_point).must()
    expect(meanwhile.code == TRY_AGAIN, f"before the mount: {meanwhile}")
    expect(eventually(lambda: gives_all(cluster, steps), 30), "the device was not taken back")
