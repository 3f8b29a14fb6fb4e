"""After the state folders are restored from a backup, the later steps' spill files fill the flash
for good, and nothing says that those steps are lost.

Promise: a loss is reported as long as anything outlives it (docs/guarantees.md). After a restore,
the later steps' spill files stay until `sluice forget` (docs/recovery.md).

Trigger: the state folders are restored, and the nodes' own `--flash-dir` is as they left it. No
client from before is running. `forget` then frees nothing, `status` shows full flash in a cluster
without a step, and `sluice down` refuses.
"""

import pytest

from lab import THREE, Lab, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, start_with_devices


def test_restored_state_strands_later_flash(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 3)
    names = " ".join([cluster.folder.name, *(cluster.state_folder(node).name for node in THREE)])

    def reboot_after(command: str) -> None:
        cluster.stop()
        cluster.power_off(*THREE)
        shell(f"cd {lab.folder} && {command}")
        for node in THREE:
            cluster.start(node)
        cluster.await_status(lambda now: now["quorum"])

    cluster.put(0, b"early", stream="early")
    cluster.release(0, stream="early").must()
    reboot_after(f"tar cf backup.tar {names}")
    cluster.await_protected(3)
    put_backlog(cluster)
    reboot_after(f"rm -r {names} && tar xf backup.tar" if trigger else "true")

    expect(cluster.reaches(lambda now: now["may_lack_streams"] == trigger, 60), "nobody is told")
    cluster.await_protected(3)
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("forget").must()
    assert not cluster.status()["buffers"]
    emptied = cluster.reaches(lambda now: not any(node["flash_used"] for node in now["nodes"]), 30)
    used = [node["flash_used"] for node in cluster.status()["nodes"]]
    expect(emptied, f"no step is left, and after `forget` the nodes use {used} bytes of flash")


@pytest.mark.parametrize("new_steps", [1, 20])
def test_late_flash_hides_restore(lab: Lab, trigger: bool, new_steps: int) -> None:
    """The flash is mounted only after the restored cluster's first steps, unlike the control.
    Twenty take the generations of all its files."""
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    names = " ".join([cluster.folder.name, *(cluster.state_folder(node).name for node in THREE)])

    def boot_after(command: str) -> None:
        cluster.stop()
        cluster.power_off(*cluster.processes)
        shell(f"cd {lab.folder} && {command}")
        for node in THREE:
            cluster.start(node, "--flash-dir", devices.points[node])
        cluster.await_status(lambda now: now["quorum"])

    devices.mount()
    boot_after("true")
    cluster.await_protected(3)
    cluster.put(0, b"early", stream="early")
    cluster.release(0, stream="early").must()
    boot_after(f"tar cf backup.tar {names}")
    cluster.await_protected(3)
    put_backlog(cluster)

    cluster.stop()
    devices.unmount()
    boot_after(f"rm -r {names} && tar xf backup.tar")
    for step in range(new_steps if trigger else 0):
        cluster.put(step, b"new", stream="new")
    devices.mount()
    expect(cluster.reaches(lambda now: now["may_lack_streams"], 20), "nobody is told")


def test_restore_is_told_once(lab: Lab, trigger: bool) -> None:
    """The backup is of the same era as the later steps. The report outlasts a reboot, and does not
    come again after `forget`."""
    cluster = start_with_devices(lab, 3)
    names = " ".join([cluster.folder.name, *(cluster.state_folder(node).name for node in THREE)])

    def reboot_after(command: str) -> None:
        cluster.power_off(*THREE)
        shell(f"cd {lab.folder} && {command}")
        cluster.start_all()

    cluster.put(0, b"early", stream="early")
    cluster.stop()
    shell(f"cd {lab.folder} && tar cf backup.tar {names}")
    cluster.start_all()
    put_backlog(cluster)
    cluster.stop()
    reboot_after(f"rm -r {names} && tar xf backup.tar" if trigger else "true")
    expect(cluster.status()["may_lack_streams"] == trigger, "nobody is told")
    reboot_after("true")
    expect(cluster.status()["may_lack_streams"] == trigger, "a reboot has taken the report back")
    cluster.sluice("forget").must()
    cluster.sluice("rewind", "other", 0).must()  # It returns once the ledger is on disk.
    reboot_after("true")
    expect(not cluster.status()["may_lack_streams"], "it is told again")
