"""Nodes in containers whose hosts have not mounted their flash yet take the bare mount points for
new devices. Steps that they spill there are called durable, and are out of reach once the
containers restart on the mounted volumes.

Trigger: the containers start before the hosts' mounts at one boot, and after them at the next. A
bind mount stands in for the container's volume. In the control the mounts are in time.
Cause: `LacksItsDevice` in src/launch/mounts.cpp. A node records only the path of its mount point,
where a container always has a mount. It does not record which file system was there.
"""

from lab import THREE, Lab, expect, open_bug, shell
from lab.disks import Devices
from lab.flash import FLASH, content, durable_steps, unreadable


@open_bug("container_takes_unmounted_volume_for_new")
def test_container_takes_unmounted_volume_for_new(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "host")
    volumes = [lab.folder / f"volume-{node}" for node in THREE]

    def boot() -> None:
        for node, volume in enumerate(volumes):
            shell(f"mkdir -p {volume}; mount --bind --make-private {devices.points[node]} {volume}")
            cluster.start(node, "--flash-dir", volume)
        cluster.await_status(lambda now: now["quorum"] and all(n["up"] for n in now["nodes"]))

    def halt() -> None:
        cluster.power_off(*THREE)
        for volume in volumes:
            shell(f"umount {volume}")

    devices.mount()
    boot()
    cluster.await_protected(3)
    halt()

    if trigger:
        devices.unmount()
    boot()
    for step in range(12):
        cluster.put(step, content(step))
    cluster.reaches(lambda now: sum(step["durable"] for step in now["buffers"]) >= 2, 15)
    durable = durable_steps(cluster)[:2]
    assert trigger or durable
    halt()

    if trigger:
        devices.mount()
    boot()
    gone = unreadable(cluster, durable, wait=8)
    expect(not gone, f"steps {gone} were durable, and cannot be read")
