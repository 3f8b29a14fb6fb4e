"""Losses that a cluster infers from its past, though none has happened."""

import shutil
import signal

import pytest

from lab import MIB, Lab, Nodes, expect, noise

REPLACEMENTS = {2: 3, 1: 4}  # Each destroyed node, and the new one that joins in its place.


def replace_host(cluster: Nodes, old: int, new: int) -> None:
    cluster.wipe(old)
    cluster.await_status(lambda now: now["nodes"][old]["state"] == "dead")
    cluster.start(new)
    cluster.await_protected(3)


def put_a_step_on_flash(cluster: Nodes) -> tuple[int, bytes]:
    steps = [noise(4 * MIB, step) for step in range(24)]
    for step, data in enumerate(steps):
        cluster.put(step, data)
    # Only a step that is safe on flash leaves memory.
    status = cluster.await_status(
        lambda now: now["protected"] and any(not step["memory_bytes"] for step in now["buffers"])
    )
    evicted = next(step["step"] for step in status["buffers"] if not step["memory_bytes"])
    return evicted, steps[evicted]


@pytest.mark.parametrize("stand_ins", [False, True])
def test_dead_hosts_void_salvage(lab: Lab, stand_ins: bool) -> None:
    """A protected cluster keeps its flash through a reboot that costs one disk, whoever is dead."""
    cluster = lab.nodes(3, "--flash", "256MiB")
    cluster.start_all()
    for old, new in REPLACEMENTS.items():
        replace_host(cluster, old, new)
    step, data = put_a_step_on_flash(cluster)

    cluster.power_off(0, 3, 4)
    cluster.wipe(4)
    for node in (0, 3, 4, *(REPLACEMENTS if stand_ins else ())):
        cluster.start(node)
    expect(cluster.gives(step, data, wait=20), f"step {step} was on flash")


def finish_a_job(lab: Lab) -> Nodes:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(1, b"read", stream="earlier")
    cluster.release(1, stream="earlier").must()
    cluster.sluice("close", "earlier").must()
    cluster.await_status(lambda now: now["protected"] and not now["buffers"])
    return cluster


def stop_and_clear(cluster: Nodes, *nodes: int) -> None:
    cluster.kill(*nodes, how=signal.SIGTERM)
    cluster.wipe(*nodes)  # As a batch system clears its hosts' scratch space.


def first_of_a_new_stream(cluster: Nodes) -> int:
    for step in (1, 2):
        cluster.put(step, b"new", stream="new")
    return cluster.sluice("next", "new", "--consumer", 0).code


def test_new_stream_called_lost(lab: Lab) -> None:
    """After a job that released all, a stream that counts its steps from 1 has lost nothing."""
    cluster = finish_a_job(lab)
    stop_and_clear(cluster, 0, 1, 2)
    cluster.start_all()
    expect(first_of_a_new_stream(cluster) == 0, cluster.status())


@pytest.mark.parametrize("then", ["the others go on", "all start again", "a step is unread"])
def test_a_good_stop_hides_no_later_loss(lab: Lab, then: str) -> None:
    """A node's word that nothing was left does not cover steps that came after."""
    cluster = finish_a_job(lab)
    if then == "the others go on":
        stop_and_clear(cluster, 0)
    elif then == "all start again":
        cluster.kill(0, 1, 2, how=signal.SIGTERM)
        cluster.start_all()
    cluster.put(0, b"acknowledged", stream="new")
    if then == "a step is unread":
        stop_and_clear(cluster, 0, 1, 2)
    else:
        cluster.wipe(*((1, 2) if then == "the others go on" else (0, 1, 2)))
    for node in range(3):
        cluster.start(node)
    cluster.accept_loss(0, 1, 2)
    expect(first_of_a_new_stream(cluster) == 6, "step 0 was passed over")


def test_new_stream_called_lost_past_the_parity(lab: Lab) -> None:
    """After an accepted loss it could have, unless its writers say where it begins."""
    cluster = finish_a_job(lab)
    cluster.power_off(0, 1, 2)
    for node in (1, 2):
        shutil.rmtree(cluster.state_folder(node) / "ledger")
    for node in range(3):
        cluster.start(node)
    cluster.accept_loss(1, 2)
    shape = "--bytes", 3, "--participants", 1, "--consumers", 1
    cluster.sluice("declare", "new", 1, *shape, "--first-step", 1).must()
    expect(first_of_a_new_stream(cluster) == 0, cluster.status())
