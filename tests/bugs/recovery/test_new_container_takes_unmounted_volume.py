"""Nodes in containers that were made anew still take a bare mount point for a new device. Steps
that they spill there are called durable, and are out of reach after the next boot.

Promise: a durable step survives any reboot of every host (docs/flash.md).

Trigger: an idle cluster is stopped with SIGTERM, and at the next boot new containers, with new host
names and the same `--host`, start a moment before their hosts' mounts. In the control the mounts
are in time.
"""

from pathlib import Path

from lab import THREE, Lab, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, content, durable_steps, put_backlog, unreadable

TRY_AGAIN = 75


def test_new_container_takes_unmounted_volume(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "host")
    volumes = [lab.folder / f"volume-{node}" for node in THREE]

    def boot(*, late: bool = False) -> None:
        if not late:
            devices.mount()
        for node, volume in enumerate(volumes):
            shell(f"mkdir -p {volume}; mount --bind --make-private {devices.points[node]} {volume}")
            cluster.start(node, "--flash-dir", volume)
        if late:
            devices.mount()
        cluster.await_status(lambda now: now["quorum"] and all(n["up"] for n in now["nodes"]))

    def halt() -> None:
        cluster.power_off(*THREE)
        for volume in volumes:
            shell(f"umount {volume}")
        devices.unmount()

    boot()
    cluster.sluice("subscribe", "s", "consumers").must()  # So the nodes need their disks.
    cluster.await_protected(3)
    cluster.stop()
    halt()

    shell("hostname second")
    boot(late=trigger)
    for step in range(12):
        put = cluster.try_put(step, content(step), wait=15 if trigger else 90)
        if trigger and put.code == TRY_AGAIN:  # To wait for the devices is right.
            break
        put.must()
    cluster.reaches(lambda now: sum(step["durable"] for step in now["buffers"]) >= 2, 40)
    durable = durable_steps(cluster)[:2]
    assert trigger or durable
    halt()

    boot()
    gone = unreadable(cluster, durable, wait=8)
    expect(not gone, f"steps {gone} were durable, and cannot be read")


def test_new_containers_wait_for_their_state_volumes(lab: Lab) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "host")

    def boot(name: str, sources: list[Path]) -> None:
        shell(f"hostname {name}")
        for node, source in enumerate(sources):
            shell(f"mkdir -p volume-{node}; mount --bind {source} volume-{node}")
            cluster.start(node, "--state-dir", lab.folder / f"volume-{node}/sluice")

    def halt() -> None:
        cluster.stop()
        cluster.power_off(*THREE)
        shell("umount volume-*")

    boot("first", devices.disks)
    cluster.await_protected(3)
    durable = put_backlog(cluster)
    halt()
    boot("second", devices.points)
    cluster.await_refusal(*THREE)
    halt()
    expect(not any(lab.folder.glob("host-?/*")), "they wrote beneath the mount points")
    boot("first", devices.disks)
    expect(not unreadable(cluster, durable, wait=30), "durable steps are gone")
