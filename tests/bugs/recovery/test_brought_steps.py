"""Node 0 is down for a while. After a power cut, nodes 1 and 2 start with unmounted folders."""

import shutil

from lab import MIB, Lab, Nodes, declaration, eventually, expect, filled, noise, open_bug

LATE = (1, 2)


def await_all(cluster: Nodes) -> None:
    cluster.await_status(
        lambda now: (
            now["quorum"]
            and sum(n["up"] and n["state"] == "up" for n in now["nodes"]) == len(cluster.running())
        )
    )


def leave_node_0_behind(cluster: Nodes) -> None:
    copy = cluster.state_folder(0) / "ledger/ledger.copy"
    cluster.sluice("rewind", "a-marker", 0).must()
    assert eventually(lambda: copy.exists() and b"a-marker" in copy.read_bytes(), seconds=20)
    cluster.power_off(0)
    cluster.await_status(lambda now: now["nodes"][0]["state"] == "dead")


def spill(cluster: Nodes) -> None:
    """All of "s" but its oldest step."""
    writer = cluster.connect().writer("fill")
    for step in range(40):
        writer.put(step, filled(2 * MIB), declaration(2 * MIB))
    cluster.await_status(
        lambda now: all(
            one["flash_bytes"] >= MIB * (2 if len(cluster.running()) == 2 else 1.5)
            for one in now["buffers"]
            if one["stream"] == "s" and one["step"] > 0
        )
    )
    cluster.sluice("rewind", "fill", 0).must()  # Waits for the disks.


def reboot(lab: Lab, cluster: Nodes, unmounted: tuple[int, ...]) -> None:
    cluster.power_off(*cluster.running())
    for node in unmounted:
        cluster.state_folder(node).rename(lab.folder / f"unmounted-{node}")
    for node in range(3):
        cluster.start(node)
    await_all(cluster)


def mount(lab: Lab, cluster: Nodes, nodes: tuple[int, ...]) -> None:
    for node in nodes:
        cluster.power_off(node)
        shutil.rmtree(cluster.state_folder(node))
        (lab.folder / f"unmounted-{node}").rename(cluster.state_folder(node))
        cluster.start(node)
        await_step(cluster, 4)


def miss_reboot(cluster: Nodes) -> None:
    """For node 0, which is down."""
    cluster.power_off(*LATE)
    for node in LATE:
        cluster.start(node)
    await_all(cluster)


def reboot_with_true_folders(lab: Lab, cluster: Nodes, protected: bool = True) -> None:
    copy = cluster.state_folder(0) / "ledger/ledger.copy"
    cluster.sluice("rewind", "last-marker", 0).must()
    assert eventually(lambda: b"last-marker" in copy.read_bytes(), seconds=20)  # Node 0 knows.
    cluster.power_off(0, 1, 2)
    for node in LATE:
        shutil.rmtree(cluster.state_folder(node))
        (lab.folder / f"unmounted-{node}").rename(cluster.state_folder(node))
    for node in range(3):
        cluster.start(node)
    await_all(cluster)
    if protected:
        cluster.await_protected(3)


def await_step(cluster: Nodes, step: int) -> None:
    cluster.await_status(
        lambda now: any(
            (one["stream"], one["step"], one["state"]) == ("s", step, "ready")
            for one in now["buffers"]
        )
    )
    cluster.await_protected(3)


def test_old_release_frees_brought_step(lab: Lab) -> None:
    """A script's release of what it read before a rewind frees no step of the new attempt."""
    cluster = lab.nodes(3, "--flash", "400MiB")
    cluster.start_all()
    for step in range(2):
        cluster.put(step, b"old")
    assert cluster.gives(1, b"old")
    leave_node_0_behind(cluster)
    cluster.sluice("rewind", "s", 0).must()
    for step in range(5):
        cluster.put(step, noise(MIB, step), "--attempt", 1)
    spill(cluster)
    reboot(lab, cluster, LATE)
    cluster.release(1)  # Of the old attempt's step.
    mount(lab, cluster, LATE)
    expect(1 in cluster.steps(), "the new step 1 was freed, and nobody has read it")


def test_other_stream_takes_brought_steps_place(lab: Lab) -> None:
    """Steps on flash return with their disks, if their own stream was left alone."""
    cluster = lab.nodes(3, "--flash", "400MiB")
    cluster.start_all()
    leave_node_0_behind(cluster)
    miss_reboot(cluster)
    for step in range(5):
        cluster.put(step, noise(MIB, step))
    spill(cluster)
    reboot(lab, cluster, LATE)
    for step in range(3):
        cluster.put(step, b"small", stream="other")
    mount(lab, cluster, LATE)
    gone = [step for step in range(1, 5) if not cluster.gives(step, noise(MIB, step))]
    expect(not gone, f"steps {gone} are gone")


def test_true_folders_undo_what_ended_meanwhile(lab: Lab) -> None:
    """A withheld step that is released or rewound is deleted, and no disk adds it."""
    cluster = lab.nodes(3, "--flash", "400MiB")
    cluster.start_all()
    for step in range(5):
        cluster.put(step, noise(MIB, step))
    spill(cluster)
    leave_node_0_behind(cluster)
    miss_reboot(cluster)
    for step in range(40):
        cluster.put(step, b"busy", stream="other")
    cluster.sluice("rewind", "other", 0).must()
    reboot(lab, cluster, LATE)
    assert not cluster.gives(2, noise(MIB, 2))  # It is withheld.
    cluster.release(2).must()
    reboot_with_true_folders(lab, cluster)
    expect(not cluster.gives(2, noise(MIB, 2), wait=3), "step 2 has come back")


@open_bug("rewind_beside_true_folders_is_undone")
def test_rewind_beside_true_folders_is_undone(lab: Lab) -> None:
    """Nor does a rewound step come back that was put after the reboot which node 0 missed."""
    cluster = lab.nodes(3, "--flash", "400MiB")
    cluster.start_all()
    leave_node_0_behind(cluster)
    miss_reboot(cluster)
    for step in range(5):
        cluster.put(step, noise(MIB, step))
    spill(cluster)
    reboot(lab, cluster, LATE)
    cluster.sluice("rewind", "s", 0).must()
    reboot_with_true_folders(lab, cluster)
    expect(not cluster.gives(2, noise(MIB, 2), wait=3), "step 2 has come back")


@open_bug("true_folders_stay_withheld")
def test_true_folders_stay_withheld(lab: Lab) -> None:
    """Steps that were readable while wrong folders stood in stay so with the true ones."""
    cluster = lab.nodes(3, "--flash", "400MiB")
    cluster.start_all()
    for step in range(5):
        cluster.put(step, noise(MIB, step))
    spill(cluster)
    for node in LATE:
        cluster.power_off(node)
        cluster.state_folder(node).rename(lab.folder / f"unmounted-{node}")
        cluster.start(node)
        cluster.await_protected(3)
    assert cluster.gives(2, noise(MIB, 2))
    for step in range(20):
        cluster.put(step, bytes(4 * MIB), stream="new")
    cluster.await_status(
        lambda now: any(one["stream"] == "new" and one["flash_bytes"] for one in now["buffers"])
    )
    reboot_with_true_folders(lab, cluster, protected=False)
    expect(eventually(lambda: cluster.gives(2, noise(MIB, 2)), seconds=5), "it stays withheld")
