"""Hosts reboot, and their nodes start before their devices are mounted."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from mounting import LAYOUTS, TRY_AGAIN, Hosts, Layout, with_backlog

from lab import MIB, Lab, declaration, eventually, expect, filled, noise, wait_until


@pytest.mark.parametrize("late", [(), (0, 1, 2), (1, 2)])
@pytest.mark.parametrize("notes", [True, False])
def test_late_state_mount_overwrites_flash(lab: Lab, late: tuple[int, ...], notes: bool) -> None:
    """Steps on flash survive it, when another stream then spills and the nodes are restarted."""
    hosts, safe = with_backlog(lab, "state", notes=notes)
    founding = hosts.cluster.status()["founding"]
    files = {path: path.read_bytes() for path in lab.folder.glob("device-*/*/*/segment-*")}
    hosts.power_off(*hosts.all)
    hosts.mount(*set(hosts.all) - set(late))
    hosts.start(*hosts.all)
    founded_anew = len(late) == 3 and not notes  # The operator takes them for new nodes.
    if founded_anew:
        hosts.await_founding()
    elif late:
        expect(hosts.look(safe[0], wait=8) == TRY_AGAIN, "it went on without the devices")
        expect(not notes or hosts.untouched(*late), "it wrote beneath a mount point")
    hosts.mount(*late)
    if founded_anew:
        expect(not hosts.await_trouble(*late)["protected"], "covered folders count as protecting")
        hosts.cluster.try_put(0, noise(60 * MIB), stream="other", wait=5)
        expect(all(path.read_bytes() == data for path, data in files.items()), "files changed")
    else:
        hosts.await_protected()
        hosts.backlog("other")

    hosts.cluster.kill(*late, how=signal.SIGTERM)
    if founded_anew:
        hosts.start(*late)
        expect(eventually(lambda: not hosts.cluster.running()), "its memory was given up")
    hosts.start(*late, discard=founded_anew)
    expect(hosts.await_protected()["founding"] == founding, "it is another founding")
    expect(hosts.gives(safe), "a step is gone")


def test_a_state_mount_that_comes_while_nodes_are_stopped(lab: Lab) -> None:
    hosts, safe = with_backlog(lab, "state")
    hosts.power_off(*hosts.all)
    hosts.start(*hosts.all)
    expect(hosts.look(safe[0], wait=8) == TRY_AGAIN, "it went on without the devices")
    hosts.cluster.kill(*hosts.all, how=signal.SIGTERM)
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is gone")


def test_folders_of_an_earlier_release_are_joined_whole(lab: Lab) -> None:
    """Each counted its files from 1, and gave them no mark, so some have the same name."""
    hosts, safe = with_backlog(lab, "flash")
    hosts.power_off(*hosts.all)
    for folder in [*lab.folder.glob("device-*/sluice/*")]:
        other = folder.with_name(folder.name.rsplit("-", 1)[0] + "-flash")
        other.mkdir(mode=0o700)
        for place, file in enumerate(sorted(folder.iterdir())):
            file.rename((folder, other)[place % 2] / f"segment-{place // 2 + 1}-1000")
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is gone")
    expect(len(list(lab.folder.glob("device-*/sluice/*"))) == 3, "a folder was left")


@pytest.mark.parametrize("late", [False, True])
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("mounted_at_last", [False, True])
def test_rolling_reboot_strands_flash(
    lab: Lab, layout: Layout, late: bool, mounted_at_last: bool
) -> None:
    """Two hosts reboot in turn, though `status` does not say protected after the first."""
    hosts, safe = with_backlog(lab, layout)
    for host in (0, 1):
        hosts.power_off(host)
        if late:
            hosts.start(host)
            expect(not hosts.await_trouble(*range(host + 1))["protected"], "it counts")
        else:
            hosts.boot(host)
            hosts.await_protected()
    if late:
        # A step that was put while a node was shunned may have a whole copy on the third host.
        with ThreadPoolExecutor(len(safe)) as pool:
            refusals = set(pool.map(hosts.look, safe)) - {0}
        expect(refusals == {TRY_AGAIN}, "a step on missing devices is not awaited")
        expect(hosts.untouched(0, 1), "a folder was made beneath a mount point")
    if mounted_at_last:
        hosts.mount(0, 1)
        expect(hosts.gives(safe), "the devices were not taken back")
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is out of reach with every device mounted in time")


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("notes", [True, False])
def test_hosts_that_each_mount_late_keep_their_steps(lab: Lab, layout: Layout, notes: bool) -> None:
    """Each reboots once `status` says protected, and mounts its device under the running node."""
    hosts, safe = with_backlog(lab, layout, notes=notes)
    for host in hosts.all:
        hosts.power_off(host)
        hosts.start(host)
        hosts.await_joined(host)
        hosts.mount(host)
        hosts.await_mounts_noticed()
    hosts.cluster.kill(*hosts.all, how=signal.SIGTERM)
    hosts.start(*hosts.all)
    expect(hosts.gives(safe), "a step is gone after a restart")
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is gone after a reboot")


@pytest.mark.parametrize("late", [False, True])
def test_restart_drops_second_founding_silently(lab: Lab, late: bool) -> None:
    """Puts after a planned reboot survive a SIGTERM and a start of all nodes."""
    hosts = Hosts(lab, "state")
    cluster = hosts.cluster
    hosts.boot(*hosts.all)
    hosts.await_protected()
    for step in range(40):
        cluster.put(step, b"old", stream="earlier")
        cluster.release(step, "earlier").must()
    cluster.kill(*hosts.all, how=signal.SIGTERM)
    hosts.power_off(*hosts.all)

    if late:
        hosts.start(*hosts.all)
        cluster.reaches(lambda status: status["quorum"], 8)  # Long enough to found anew.
        hosts.mount(*hosts.all)
    else:
        hosts.boot(*hosts.all)
    for step in range(3):
        cluster.put(step, noise(4 * MIB, step))
    hosts.await_protected()
    cluster.kill(*hosts.all, how=signal.SIGTERM)
    hosts.start(*hosts.all)
    cluster.put(3, b"x")
    cluster.sluice("close", "s").must()
    read = []
    while (given := cluster.sluice("next", "s", "--consumer", 0)).code == 0:
        read.append(int(given.out))
        cluster.release(read[-1]).must()
    expect(read == [0, 1, 2, 3], f"the consumer was given {read}")


def test_a_folder_of_another_founding_than_its_note_is_refused(lab: Lab) -> None:
    """As release 0.3.0 leaves it, which founded anew beneath a mount point."""
    hosts = Hosts(lab, "state")
    cluster = hosts.cluster
    hosts.boot(*hosts.all)
    cluster.put(0, b"earlier")
    hosts.await_protected()  # Every device has the ledger.
    wait_until(lambda: len(list(cluster.folder.glob("cluster.founded-?"))) == 3, "the notes")
    hosts.power_off(*hosts.all)
    for note in [*cluster.folder.glob("cluster.*-?")]:
        note.unlink()
    hosts.start(*hosts.all)
    cluster.put(0, b"acknowledged")
    later = hosts.await_protected()["founding"]
    wait_until(lambda: len(list(cluster.folder.glob("cluster.founded-?"))) == 3, "the notes")
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(eventually(lambda: not cluster.running()), "it went on")
    for host in hosts.all:
        expect(later in cluster.log_file(host).read_text(), "it does not say why")
    hosts.start(*hosts.all, discard=True)
    expect(hosts.await_protected()["founding"] != later, "--discard does not choose the folder")


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("late", [False, True])
def test_a_device_that_comes_back_empty_needs_nobody(lab: Lab, layout: Layout, late: bool) -> None:
    hosts, safe = with_backlog(lab, layout)
    for host in (0, 1):
        hosts.power_off(host)
        hosts.replace_device(host)
        if late:
            hosts.start(host)
            hosts.await_trouble(host)
            hosts.mount(host)
        else:
            hosts.boot(host)
        expect(hosts.cluster.reaches(lambda status: status["protected"]), "it waits")
        hosts.await_protected()
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is gone")


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("count", [3, 5])
def test_a_device_that_never_returns_needs_nobody(lab: Lab, layout: Layout, count: int) -> None:
    """After a reboot of all hosts, the cluster serves its steps, and takes new ones."""
    hosts, safe = with_backlog(lab, layout, count)
    hosts.power_off(*hosts.all)
    hosts.start(0)
    hosts.boot(*hosts.all[1:])
    expect(hosts.gives(safe), "a step is out of reach")
    hosts.cluster.sluice("rewind", "s", 0).must()
    for step in range(20):
        put = hosts.cluster.try_put(step, noise(4 * MIB, step), stream="new")
        expect(put.code == 0, put)
        hosts.cluster.release(step, "new").must()
    expect(hosts.untouched(0), "a folder was made beneath the mount point")


@pytest.mark.parametrize("layout", LAYOUTS)
def test_discard_gives_a_device_up(lab: Lab, layout: Layout) -> None:
    hosts, safe = with_backlog(lab, layout)
    hosts.power_off(0)
    shutil.rmtree(hosts.device(0))
    hosts.start(0, discard=True)
    expect(hosts.cluster.reaches(lambda status: status["protected"]), "it still waits")
    hosts.await_protected()
    hosts.power_off(0, 1)
    hosts.start(0, 1)
    expect(hosts.gives(safe), "it did not keep its new folder")


def test_a_drain_waits_for_a_kept_step_on_unmounted_devices(lab: Lab) -> None:
    hosts = Hosts(lab, "flash", 4)
    cluster = hosts.cluster
    hosts.boot(*hosts.all)
    client = cluster.connect()
    with client.writer("s") as writer:
        for step in range(5):
            writer.put(step, filled(10 * MIB), declaration(10 * MIB, keep_newest=True))
    cluster.await_status(lambda now: now["buffers"][-1]["flash_bytes"] >= 15 * MIB)
    for opened in client.reader("s", "g"):
        opened.release()
    hosts.power_off(*hosts.all)
    hosts.start(*hosts.all)
    hosts.await_trouble(*hosts.all)
    cluster.sluice("drain", 3, "--wait", 5)
    observe = ["get", "s", 4, "--array", "a", "--observe", "-o", "-", "--wait"]
    expect(cluster.sluice(*observe, 2).code == TRY_AGAIN, "the step is not awaited")
    hosts.mount(*hosts.all)
    cluster.sluice("drain", 3, "--wait", 90).must()
    expect(cluster.sluice(*observe, 60).out == filled(10 * MIB)["a"].tobytes(), "the step is lost")
