"""With every disk full, a node returns with copies that its host may no longer take back."""

from functools import partial

import numpy as np

from lab import KIB, Lab, Nodes, Status, declaration, error_of, expect, noise, run
from lab.disks import fill_up

NODES = 8
HOSTS = 4
SIZE = 256 * KIB
FIRST = 2


def await_protected_with(cluster: Nodes, node: int, state: str) -> None:
    cluster.await_status(lambda now: now["nodes"][node]["state"] == state and now["protected"])


def crowd_out_copies(lab: Lab) -> tuple[Nodes, list[int]]:
    """Returns the steps that were on flash. Only one disk is lost."""
    cluster = lab.nodes(NODES, "--flash", "60MiB")
    devices = [lab.device(f"flash-{node}", "96m") for node in range(NODES)]
    for node in range(NODES):
        cluster.start(node, "--host", f"h{node % HOSTS}", "--flash-dir", devices[node])
    cluster.await_protected(NODES)
    writer = cluster.connect().writer("s")
    for step in range(300):
        writer.put(step, {"a": np.frombuffer(noise(SIZE, step), np.uint8)}, declaration(SIZE))
    writer.close()

    def on_flash(status: Status) -> list[int]:
        return [step["step"] for step in status["buffers"] if step["flash_bytes"] >= SIZE * 3 // 2]

    kept = on_flash(cluster.await_status(lambda status: len(on_flash(status)) >= 200))
    for device in devices:
        fill_up(device)
    cluster.power_off(FIRST)
    await_protected_with(cluster, FIRST, "dead")
    cluster.wipe(4)
    run("umount", devices[4]).must()
    await_protected_with(cluster, 4, "dead")
    cluster.start(FIRST)
    await_protected_with(cluster, FIRST, "up")
    return cluster, kept


def expect_to_outlive_a_reboot(cluster: Nodes, kept: list[int]) -> None:
    cluster.power_off(*cluster.running())
    for node in range(NODES):
        cluster.start(node)
    settled = {"up", "draining"}
    cluster.await_status(lambda now: all(n["up"] and n["state"] in settled for n in now["nodes"]))
    observer = cluster.connect().observer("s")

    def read(step: int) -> None:
        assert observer.open(step)["a"][...].tobytes() == noise(SIZE, step)

    lost = [step for step in kept if error_of(partial(read, step))]
    expect(not lost, f"steps {lost} are lost")


def test_crowded_out_copy_moved_again(lab: Lab) -> None:
    """A third node is off for a while, so the fragments move once more."""
    cluster, kept = crowd_out_copies(lab)
    cluster.power_off(1)
    await_protected_with(cluster, 1, "dead")
    cluster.start(1)
    await_protected_with(cluster, 1, "up")
    expect_to_outlive_a_reboot(cluster, kept)


def test_drain_deletes_crowded_out_copy(lab: Lab) -> None:
    """Only steps with two fragments in memory stay, so the node has nothing to hand over."""
    cluster, kept = crowd_out_copies(lab)
    steps = cluster.status()["buffers"]
    kept = [one["step"] for one in steps if one["step"] in kept and one["flash_bytes"] < SIZE]
    assert kept, "no copy was crowded out"
    reader = cluster.connect().reader("s", "g")
    for step in {one["step"] for one in steps} - set(kept):
        reader.release(step)
    expect(cluster.sluice("drain", FIRST, "--wait", 3).code != 0, "the only copies were deleted")
    expect_to_outlive_a_reboot(cluster, kept)
