"""Nodes start again under another host name, without an option, or with a folder that they cannot
use."""

import subprocess
from pathlib import Path

from lab import THREE, Lab, Nodes, eventually, expect, open_bug, run, shell
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable
from lab.site import init, start_on_host


@open_bug("renamed_host_refuses_after_reboot")
def test_renamed_host_refuses_after_reboot(lab: Lab, trigger: bool) -> None:
    cluster, log = init(lab, [f"127.1.0.{node + 1}" for node in THREE]), lab.folder / "nodes.log"

    def boot(domain: str, *options: str) -> "list[subprocess.Popen[bytes]]":
        return [
            start_on_host(
                lab,
                f"a{node}{domain}",
                log,
                *("--cluster", cluster.folder, "--id", node, "--interface", f"127.1.0.{node + 1}"),
                *("--state-dir", lab.folder / f"state-{node}", "--memory-dir", "/dev/shm/memory"),
                *FLASH,
                *options,
            )
            for node in THREE
        ]

    def halt(nodes: "list[subprocess.Popen[bytes]]") -> None:
        for process in nodes:
            process.kill()
            process.wait()
        shell("rm -rf /dev/shm/memory")

    nodes = boot("")
    cluster.await_protected(3)
    durable = put_backlog(cluster)
    halt(nodes)

    nodes = boot(".example" if trigger else "")
    serves = cluster.reaches(lambda now: now["quorum"], 15)
    if not serves:
        halt(nodes)
        boot(".example", "--discard")
    cluster.await_status(lambda now: now["quorum"])
    assert not unreadable(cluster, durable, wait=60)
    expect(serves, log.read_text())


def reboot_before_flash(cluster: Nodes, devices: Devices, states: list[Path]) -> list[int]:
    """Leaves the nodes off and their flash unmounted. Returns the durable steps."""
    devices.mount()
    for node in THREE:
        cluster.start(node, "--state-dir", states[node], "--flash-dir", devices.points[node] / "f")
    cluster.await_protected(3)
    durable = put_backlog(cluster)
    cluster.power_off(*THREE)
    devices.unmount()
    return durable


def outlasts_mount(cluster: Nodes) -> bool:
    def has_settled() -> bool:
        status = cluster.try_status(1)
        return len(cluster.running()) < len(THREE) or bool(status and status["protected"])

    eventually(has_settled, 30)
    return len(cluster.running()) == len(THREE)


def test_late_flash_ends_node_without_its_option(lab: Lab, trigger: bool) -> None:
    """With --flash-dir forgotten, the returning files are copied to a state disk that is too
    small."""
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    states = [lab.device(f"state-{node}", "8m") / "state" for node in THREE]
    durable = reboot_before_flash(cluster, devices, states)
    for node in THREE:
        cluster.start(node, *(["--state-dir", states[node]] if trigger else []))
    cluster.await_status(lambda now: now["quorum"])
    devices.mount()
    runs = outlasts_mount(cluster)

    cluster.stop()
    for node in THREE:
        cluster.start(node, "--state-dir", states[node], "--flash-dir", devices.points[node] / "f")
    cluster.await_status(lambda now: now["quorum"])
    assert not unreadable(cluster, durable, wait=60)
    expect(runs, cluster.log_file(0).read_text())


def test_late_flash_ends_node_if_read_only(lab: Lab, trigger: bool) -> None:
    """The device also has the draft of a spill that the reboot cut short."""
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    reboot_before_flash(cluster, devices, [cluster.state_folder(node) for node in THREE])
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    (next((devices.disks[0] / "f").iterdir()) / ".draft-segment").touch()
    devices.mount(1, 2)
    mode = "ro" if trigger else "rw"
    run("mount", "--bind", "-o", mode, devices.disks[0], devices.points[0]).must()

    expect(outlasts_mount(cluster), cluster.log_file(0).read_text())
