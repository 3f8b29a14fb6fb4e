"""While one node runs without its state device, "durable" steps do not survive one more disk.

Promise: a step that `status` calls durable survives a reboot of every host, also if as many hosts
as the parity covers lose their disks (docs/guarantees.md, docs/flash.md). Otherwise `not_durable`
says why none is.

Trigger: one of five hosts is down for a while, and comes back without its device, so its node runs
from memory. Steps that are wholly on the others' flash are still called durable. After a reboot
that costs one disk, the cluster offers only to discard every step. In the control that node stays
down until the reboot, and the same steps survive.
"""

from lab import Lab, expect
from lab.disks import Devices
from lab.flash import FLASH, durable_steps, put_backlog, unreadable


def test_durable_while_state_device_is_gone(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(5, *FLASH), Devices(lab.folder, "data")
    devices.mount(2)
    cluster.start(2, "--state-dir", devices.points[2] / "sluice")
    cluster.start_all()
    cluster.power_off(2)
    devices.unmount(2)
    cluster.await_status(lambda now: now["nodes"][2]["state"] == "dead")
    put_backlog(cluster)
    if trigger:
        cluster.start(2)
        cluster.await_status(lambda now: now["quorum"] and now["nodes"][2]["state"] == "up")
        cluster.sluice("rewind", "other", 0).must()  # The disks now know of its return.
        cluster.reaches(lambda now: any(step["durable"] for step in now["buffers"]), 10)
    durable = durable_steps(cluster)
    if not durable:
        assert trigger
        return  # To promise nothing is right too.

    cluster.power_off(0, 1, 2, 3, 4)
    cluster.wipe(4)
    for node in range(5):
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(status["quorum"], f"one disk was lost since they were durable: {status['awaiting']}")
    expect(not unreadable(cluster, durable, wait=30), "durable steps are gone")
