"""A node starts where the mounts are not what they were: in a new job, container or host."""

import shutil
import signal
import socket
from pathlib import Path

import pytest
from mounting import LAYOUTS, TRY_AGAIN, Hosts, Layout, with_backlog

from lab import MIB, Lab, declaration, expect, filled, run, wait_until


def finish_a_job(hosts: Hosts) -> None:
    hosts.boot(*hosts.all)
    hosts.await_protected()
    hosts.backlog("last")
    for step in hosts.cluster.steps("last"):
        hosts.cluster.release(step, "last").must()
    hosts.await_protected()
    hosts.cluster.kill(*hosts.all, how=signal.SIGTERM)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("memory_stays", [False, True])
@pytest.mark.parametrize("has_mounts", [False, True])
def test_a_new_job_needs_no_mount_of_the_last(
    lab: Lab, layout: Layout, memory_stays: bool, has_mounts: bool
) -> None:
    """It has the same cluster file and the same paths."""
    hosts = Hosts(lab, layout)
    finish_a_job(hosts)
    hosts.unmount(*hosts.all)
    for host in hosts.all:
        hosts.replace_device(host)
    if not memory_stays:
        hosts.cluster.wipe(*hosts.all)
    if has_mounts:
        hosts.mount(*hosts.all)
    hosts.start(*hosts.all)
    expect(hosts.cluster.reaches(lambda status: status["protected"]), "it waits")
    expect(hosts.gives(hosts.backlog()), "a step is gone")


@pytest.mark.parametrize("unreleased", [False, True])
def test_nor_if_that_discarded_its_data(lab: Lab, unreleased: bool) -> None:
    hosts = Hosts(lab, "state")
    hosts.mount(*hosts.all)
    for host in hosts.all:
        folder = hosts.mount_point(host) / "sluice"
        hosts.cluster.start(host, "--state-dir", folder, flags=["--discard-on-exit"])
    hosts.await_protected()
    if unreleased:
        hosts.cluster.put(0, b"saved")
    hosts.await_protected()
    hosts.cluster.kill(*hosts.all, how=signal.SIGTERM)
    hosts.unmount(*hosts.all)
    hosts.start(*hosts.all)
    expect(hosts.cluster.reaches(lambda status: status["protected"]), "it waits")
    expect(hosts.cluster.status()["may_lack_streams"] == unreleased, "it misreports that")


def test_a_kept_step_is_awaited_longer_than_an_empty_device(lab: Lab) -> None:
    hosts = Hosts(lab, "state")
    cluster = hosts.cluster
    hosts.boot(*hosts.all)
    client = cluster.connect()
    with client.writer("s") as writer:
        for step in range(5):
            writer.put(step, filled(10 * MIB), declaration(10 * MIB, keep_newest=True))
    cluster.await_status(lambda now: now["buffers"][-1]["durable"])
    for opened in client.reader("s", "g"):
        opened.release()
    hosts.await_protected()
    cluster.kill(*hosts.all, how=signal.SIGTERM)
    hosts.power_off(*hosts.all)
    hosts.start(*hosts.all)
    expect(not cluster.reaches(lambda _: not hosts.untouched(*hosts.all), 30), "it went on")
    hosts.mount(*hosts.all)
    got = cluster.sluice("get", "s", 4, "--array", "a", "--observe", "-o", "-", "--wait", 60)
    expect(got.out == filled(10 * MIB)["a"].tobytes(), "the step is lost")


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("empty", [False, True])
def test_a_device_may_come_back_on_a_deeper_mount_point(
    lab: Lab, layout: Layout, empty: bool
) -> None:
    """As in a container whose volume is given otherwise."""
    hosts, safe = with_backlog(lab, layout)
    changed = (0,) if empty else hosts.all
    hosts.power_off(*changed)
    if empty:
        hosts.replace_device(0)
    for host in changed:
        volume = (hosts.device(host) / "sluice", hosts.mount_point(host) / "sluice")
        for folder in volume:
            folder.mkdir(exist_ok=True)
        run("mount", "--bind", *volume).must()
    hosts.start(*changed)
    expect(hosts.cluster.reaches(lambda status: status["protected"]), "it waits")
    expect(hosts.gives(safe), "a step is gone")


def test_a_link_may_be_pointed_at_a_new_device(lab: Lab) -> None:
    hosts = Hosts(lab, "flash")
    link = lab.folder / "nvme"
    link.symlink_to(lab.device("first", "500m"))
    hosts.cluster.start(0, "--flash-dir", link / "sluice")
    hosts.boot(1, 2)
    hosts.await_protected()
    safe = hosts.backlog()
    hosts.cluster.power_off(0)
    run("umount", link).must()
    (lab.folder / "first").rmdir()
    hosts.cluster.start(0)
    hosts.cluster.await_status(
        lambda now: "nothing is mounted" in now["nodes"][0]["folder_trouble"]
    )
    link.unlink()
    link.symlink_to(lab.device("second", "500m"))
    expect(hosts.cluster.reaches(lambda status: status["protected"]), "it waits")
    expect(hosts.gives(safe), "a step is gone")


def test_another_host_awaits_no_mount_of_the_last(lab: Lab) -> None:
    """The node's own folder is on a shared file system, and only its flash was on the host."""
    hosts, safe = with_backlog(lab, "flash")
    hosts.power_off(0)
    socket.sethostname("replacement")
    hosts.start(0)
    expect(hosts.cluster.reaches(lambda status: status["protected"]), "it waits")
    expect(hosts.gives(safe), "a step is gone")


def covered(lab: Lab, host: int) -> Path:
    """What lies beneath its mount point."""
    view = lab.folder / f"view-{host}"
    view.mkdir()
    run("mount", "--bind", lab.folder, view).must()
    return view / f"mount point {host}" / "sluice"


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("power_cut", [False, True])
def test_steps_that_a_first_mount_has_covered_are_not_called_lost(
    lab: Lab, layout: Layout, power_cut: bool
) -> None:
    """The nodes end before they have copied their files, which someone then has to do."""
    hosts = Hosts(lab, layout)
    cluster = hosts.cluster
    hosts.start(*hosts.all)
    hosts.await_protected()
    safe = hosts.backlog()
    cluster.power_off(*hosts.all) if power_cut else cluster.kill(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.look(safe[0], wait=15) == TRY_AGAIN, "the step is not awaited")
    hosts.await_trouble(*hosts.all)
    cluster.kill(*hosts.all, how=signal.SIGTERM)
    for host in hosts.all:
        shutil.copytree(covered(lab, host), hosts.mount_point(host) / "sluice", dirs_exist_ok=True)
    hosts.start(*hosts.all)
    expect(hosts.gives(safe), "a step is gone")


def test_discard_is_no_consent_to_later_losses(lab: Lab) -> None:
    """Nodes that were once given it start again in their processes, while flash is unmounted."""
    hosts = Hosts(lab, "flash")
    hosts.mount(*hosts.all)
    hosts.start(*hosts.all, discard=True)
    hosts.await_protected()
    safe = hosts.backlog()
    hosts.unmount(*hosts.all)
    homes = [lab.device(hosts.cluster.state_folder(host).name, "50m") for host in hosts.all]
    wait_until(lambda: all((home / "ledger").exists() for home in homes), "the new starts")
    expect(hosts.look(safe[0], wait=15) == TRY_AGAIN, "the step is not awaited")
    expect(hosts.untouched(*hosts.all), "a folder was made beneath a mount point")
    hosts.mount(*hosts.all)
    expect(hosts.gives(safe), "a step is gone")
