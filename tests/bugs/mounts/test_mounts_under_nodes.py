"""Devices come and go under nodes that are running."""

import random
import signal

import pytest
from mounting import LAYOUTS, TRY_AGAIN, Hosts, Layout, with_backlog

from lab import Lab, expect, run


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("gone", [(1,), (0, 1, 2)])
def test_unmounted_devices_are_awaited(lab: Lab, layout: Layout, gone: tuple[int, ...]) -> None:
    hosts, safe = with_backlog(lab, layout)
    hosts.unmount(*gone)
    expect(not hosts.await_trouble(*gone)["protected"], "an unmounted device counts")
    expect("protects nothing" in hosts.cluster.sluice("status").text, "`status` gives no cause")
    if len(gone) == 1:
        expect(hosts.gives(safe), "parity was not used")
    else:
        expect(hosts.look(safe[0]) == TRY_AGAIN, "the step is not awaited")
    expect(hosts.untouched(*gone), "something was written beneath a mount point")
    hosts.mount(*gone)
    hosts.await_protected()
    expect(hosts.gives(list(range(30))), "a step is gone")
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is gone after a reboot")


@pytest.mark.parametrize("layout", LAYOUTS)
def test_nothing_is_written_to_what_covers_a_device(lab: Lab, layout: Layout) -> None:
    hosts, safe = with_backlog(lab, layout)
    cover = lab.folder / "cover"
    cover.mkdir()
    run("mount", "--bind", cover, hosts.mount_point(1)).must()
    expect(not hosts.await_trouble(1)["protected"], "a covered device counts")
    expect(hosts.gives(safe), "parity was not used")
    hosts.cluster.release(safe.pop()).must()
    expect(not hosts.cluster.reaches(lambda _: any(cover.iterdir()), 3), "the cover was written")
    run("umount", hosts.mount_point(1)).must()
    hosts.await_protected()
    expect(hosts.gives(safe), "a step is gone")


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_device_can_be_replaced_under_its_node(lab: Lab, layout: Layout) -> None:
    hosts, safe = with_backlog(lab, layout)
    for host in (0, 1):
        hosts.unmount(host)
        hosts.replace_device(host)
        hosts.mount(host)
        hosts.await_mounts_noticed()
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is gone")


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("stopped_at_once", [False, True])
@pytest.mark.parametrize("notes", [True, False])
def test_steps_spilled_before_the_first_mount_follow_it(
    lab: Lab, layout: Layout, stopped_at_once: bool, notes: bool
) -> None:
    """A new cluster cannot know that a device is still to come."""
    hosts = Hosts(lab, layout, notes=notes)
    hosts.start(*hosts.all)
    hosts.await_founding()
    safe = hosts.backlog()
    hosts.mount(*hosts.all)
    if stopped_at_once:
        hosts.cluster.kill(*hosts.all, how=signal.SIGTERM)
        hosts.start(*hosts.all)
    hosts.await_mounts_noticed()
    expect(hosts.gives(list(range(30))), "a step is gone")
    hosts.power_off(*hosts.all)
    hosts.start(*hosts.all)
    expect(hosts.look(safe[0], wait=8) == TRY_AGAIN, "it went on from the covered folders")
    hosts.mount(*hosts.all)
    expect(hosts.gives(safe), "a step did not reach the devices")


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("seed", range(2))
def test_random_series_of_mounts(lab: Lab, layout: Layout, seed: int) -> None:
    """Whatever came before, every step that was on flash is there once all devices are."""
    draw = random.Random(seed)
    hosts, safe = with_backlog(lab, layout, draw.choice([3, 3, 4, 5]))
    cluster = hosts.cluster
    for turn in range(8):
        some = draw.sample(hosts.all, draw.choice([1, 1, 2, len(hosts.all)]))
        event = draw.choice(["boot", "boot late", "boot late", "restart", "mount", "unmount"])
        print(event, some)
        if event.startswith("boot"):
            hosts.power_off(*some)
            hosts.boot(*some) if event == "boot" else hosts.start(*some)
        elif event == "restart":
            cluster.kill(*some, how=draw.choice([signal.SIGTERM, signal.SIGKILL]))
            hosts.start(*some)
        else:
            hosts.mount(*some) if event == "mount" else hosts.unmount(*some)
        size = draw.randrange(1, 1 << 23)
        step = ["other", turn, "--wait", 2]
        cluster.sluice("declare", *step, "--bytes", size, "--participants", 1, "--consumers", 1)
        cluster.sluice("put", *step, "--participant", 0, "--offset", 0, "-", stdin=bytes(size))
        look = hosts.look(draw.choice(safe), wait=draw.choice([0.1, 2]))
        expect(look in (0, TRY_AGAIN), "a step was called lost")
        expect(hosts.untouched(*set(hosts.all) - hosts.mounted), "a mount point was written")
    hosts.mount(*hosts.all)
    expect(hosts.gives(safe), "a step is out of reach with every device mounted")
    expect(len(cluster.running()) == len(hosts.all), "a node has ended")
    hosts.power_off(*hosts.all)
    hosts.boot(*hosts.all)
    expect(hosts.gives(safe), "a step is gone after a reboot")
