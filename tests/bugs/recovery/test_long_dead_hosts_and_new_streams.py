"""Losses that a cluster infers from its past, though none has happened."""

import shutil
import signal

import pytest

from lab import MIB, Lab, Nodes, expect, noise, open_bug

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


@open_bug("dead_hosts_void_salvage")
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


@open_bug("new_stream_called_lost")
@pytest.mark.parametrize("before", ["a job that released all", "a salvage with lost disks"])
def test_new_stream_called_lost(lab: Lab, before: str) -> None:
    """A stream that never existed before, and counts its steps from 1, has lost nothing."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(1, b"read", stream="earlier")
    cluster.release(1, stream="earlier").must()
    cluster.sluice("close", "earlier").must()
    if before == "a job that released all":
        cluster.kill(0, 1, 2, how=signal.SIGTERM)
        cluster.wipe(0, 1, 2)  # As a batch system clears its hosts' scratch space.
    else:
        cluster.power_off(0, 1, 2)
        for node in (1, 2):
            shutil.rmtree(cluster.state_folder(node) / "ledger")
    cluster.start_all()

    cluster.put(1, b"first", stream="new")
    first = cluster.sluice("next", "new", "--consumer", 0)
    expect(first.code == 0, first)
