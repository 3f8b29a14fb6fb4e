"""A restore follows the rewinds that its folder knows of, and that the cluster has lost."""

import shutil
from collections.abc import Callable

from lab import THREE, Lab, Nodes, expect
from lab.scripted import read_all


def read(cluster: Nodes, step: int, data: bytes) -> None:
    assert cluster.gives(step, data)
    cluster.release(step).must()


def with_three_read(lab: Lab) -> Nodes:
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(3):
        cluster.put(step, b"old")
        read(cluster, step, b"old")
    return cluster


def back_up_disks(cluster: Nodes) -> Callable[[bool], None]:
    """Returns a reboot, which may put them back."""
    folders = [cluster.folder, *map(cluster.state_folder, THREE)]
    cluster.stop()
    for folder in folders:
        shutil.copytree(folder, f"backup/{folder.name}", symlinks=True)
    cluster.start_all()

    def reboot(puts_back: bool) -> None:
        cluster.power_off(*THREE)
        for folder in folders if puts_back else []:
            shutil.rmtree(folder)
            shutil.copytree(f"backup/{folder.name}", folder, symlinks=True)
        cluster.start_all()

    return reboot


def put_anew(cluster: Nodes) -> None:
    cluster.sluice("rewind", "s", 1).must()
    assert cluster.sluice("next", "s", "--consumer", 0).code == 5
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    for step in range(1, 5):
        cluster.put(step, b"new", "--attempt", 1)


def test_restore_skips_steps_of_later_attempt(lab: Lab, trigger: bool) -> None:
    cluster = with_three_read(lab)
    reboot = back_up_disks(cluster)
    put_anew(cluster)
    cluster.sluice("close", "s", "--attempt", 1).must()
    cluster.sluice("export", "--to", "saved").must()
    reboot(trigger)

    for _ in range(2):
        restored = cluster.sluice("import", "--from", "saved", "--restore")
        steps = cluster.steps()
        expect((restored.code, steps) == (0, [1, 2, 3, 4]), f"it has {steps} after {restored}")
    assert "Rewound" not in restored.text
    expect(read_all(cluster) == ([1, 2, 3, 4], 4), "the steps do not come, with the stream's end")


def test_restore_spares_what_was_read_of_later_attempt(lab: Lab, trigger: bool) -> None:
    cluster = with_three_read(lab)
    reboot = back_up_disks(cluster)
    put_anew(cluster)
    read(cluster, 1, b"new")
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("rewind", "unused", 0).must()  # It returns once the disks have the release.
    reboot(trigger)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    expect((restored.code, cluster.steps()) == (0, [2, 3, 4]), restored)


def test_restore_takes_no_old_abort_for_a_later_steps(lab: Lab, trigger: bool) -> None:
    cluster = with_three_read(lab)
    cluster.put(3, b"old")
    cluster.sluice("abort", "s", 3).must()
    reboot = back_up_disks(cluster)
    put_anew(cluster)
    cluster.sluice("export", "--to", "saved").must()
    reboot(trigger)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    if trigger:
        expect(restored.code == 6 and "Rewind the stream to it" in restored.err, restored)
        cluster.sluice("rewind", "s", 3).must()
        restored = cluster.sluice("import", "--from", "saved", "--restore")
    expect((restored.code, cluster.steps()) == (0, [1, 2, 3, 4]), restored)


def test_restore_replaces_stale_survivors_steps(lab: Lab, trigger: bool) -> None:
    """The survivors have the old steps, and have not heard of the rewind."""
    cluster = lab.nodes(5)
    cluster.start_all()
    for step in range(3):
        cluster.put(step, b"old")
    read(cluster, 0, b"old")
    cluster.await_protected(5)
    if trigger:
        cluster.sluice("rewind", "unused", 0).must()
        cluster.kill(3, 4)
    cluster.sluice("rewind", "s", 1).must()
    for step in range(1, 4):
        cluster.put(step, b"new", "--attempt", 1)
    cluster.sluice("export", "--to", "saved").must()
    if not trigger:
        cluster.kill(3, 4)
    cluster.wipe(0, 1, 2)
    for node in 3, 4:
        cluster.start(node)
    cluster.await_status(lambda now: sum(node["up"] for node in now["nodes"]) == 2)
    cluster.sluice("recover", "--accept-loss", "--gone", "0,1,2").must()
    for node in 5, 6:
        cluster.start(node)
    cluster.await_status(lambda now: [node["state"] for node in now["nodes"]] == ["up"] * 4)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    cluster.sluice("forget").must()
    back = [cluster.sluice("get", "s", step, "--observe", "-o", "-").out for step in range(1, 4)]
    expect(restored.code == 0 and back == [b"new"] * 3, f"{back} after {restored}")
