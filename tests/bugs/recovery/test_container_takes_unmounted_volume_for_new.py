"""Nodes in containers whose hosts have not mounted their flash yet take the bare mount points for
new devices. Steps that they spill there are called durable, and are out of reach once the
containers restart on the mounted volumes.

Trigger: the containers start before the hosts' mounts at one boot, and after them at the next. A
bind mount stands in for the container's volume. In the control the mounts are in time.
"""

from lab import THREE, Lab, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, content, durable_steps, put_backlog, unreadable
from lab.waiting import PATIENCE

TRY_AGAIN = 75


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
        put = cluster.try_put(step, content(step), wait=15 if trigger else PATIENCE)
        if trigger and put.code == TRY_AGAIN:  # To wait for the devices is right.
            assert step >= 5  # So many fit in memory, even if they all leave a node out.
            assert all("volume" in node["folder_trouble"] for node in cluster.status()["nodes"])
            break
        put.must()
    cluster.reaches(lambda now: sum(step["durable"] for step in now["buffers"]) >= 2, 15)
    durable = durable_steps(cluster)[:2]
    assert trigger or durable
    halt()

    if trigger:
        devices.mount()
    boot()
    gone = unreadable(cluster, durable, wait=8)
    expect(not gone, f"steps {gone} were durable, and cannot be read")


def test_a_volume_made_for_each_job_needs_no_operator(lab: Lab) -> None:
    cluster = lab.nodes(3, *FLASH)
    shell("mkdir volume job-999 job-1000; mount --bind job-999 volume")
    cluster.start(0, "--flash-dir", lab.folder / "volume")
    cluster.start_all()
    durable = put_backlog(cluster)

    cluster.kill(0)
    shell("umount volume; mount --bind job-1000 volume")
    cluster.start_all()
    cluster.kill(1)
    expect(not unreadable(cluster, durable, wait=30), "node 0 has not rebuilt its flash")
