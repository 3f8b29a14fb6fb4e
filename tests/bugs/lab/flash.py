"""Backlogs that have spilled to flash."""

import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from lab.cluster import Cluster, Status
from lab.lab import Lab
from lab.nodes import Nodes
from lab.steps import MIB, declaration, filled, noise

FLASH = ("--flash", "256MiB")


def content(step: int) -> bytes:
    return noise(4 * MIB, step)


def durable_steps(cluster: Cluster) -> list[int]:
    return [step["step"] for step in cluster.status()["buffers"] if step["durable"]]


def await_spills(cluster: Cluster) -> Status:
    """Until all steps but the oldest are durable, or else until flash has taken no more for 5 s.

    A power cut during a spill would leave that step lost, and so the cluster unprotected.
    """
    seen_at: dict[tuple[int, int], float] = {}

    def have_ended(status: Status) -> bool:
        steps, now = status["buffers"], time.monotonic()
        spilled = sum(step["flash_bytes"] for step in steps)
        durable = sum(step["flash_bytes"] for step in steps if step["durable"])
        all_there = spilled == durable and all(step["durable"] for step in steps[1:])
        return durable > 0 and (all_there or now > seen_at.setdefault((spilled, durable), now) + 5)

    return cluster.await_status(have_ended)


def put_backlog(cluster: Cluster, steps: range | None = None, durable: int = 4) -> list[int]:
    """Fills the memory of 64 MiB nodes. Returns the durable steps, once there are that many."""
    backlog = steps or range(5 * len(cluster.status()["nodes"]))
    for step in backlog:
        cluster.put(step, content(step))
    cluster.await_status(
        lambda now: sum(s["durable"] and s["step"] in backlog for s in now["buffers"]) >= durable
    )
    await_spills(cluster)
    cluster.await_protected()
    return [step for step in durable_steps(cluster) if step in backlog]


def unreadable(cluster: Cluster, steps: Iterable[int], wait: float = 5) -> list[int]:
    return [step for step in steps if not cluster.gives(step, content(step), wait=wait)]


def device(lab: Lab, node: int) -> Path:
    return lab.folder / f"nvme{node}"


def start_with_devices(
    lab: Lab, nodes: int, *options: object, init: Sequence[object] = ()
) -> Nodes:
    cluster = lab.nodes(nodes, "--flash", "400MiB", *options, init=init)
    for node in range(nodes):
        cluster.start(node, "--flash-dir", device(lab, node))
    cluster.await_protected(nodes)
    return cluster


def pile_up(cluster: Nodes, steps: int, size: int) -> list[int]:
    """Returns the steps that are only on flash."""
    with cluster.connect() as client:
        writer = client.writer("s")
        for step in range(steps):
            writer.put(step, filled(size, step), declaration(size))
    status = cluster.await_status(
        lambda now: sum(s["durable"] for s in now["buffers"]) >= steps - 1
    )
    evicted = [s["step"] for s in status["buffers"] if s["durable"] and s["memory_bytes"] == 0]
    assert evicted
    return evicted


def spill_files(lab: Lab, node: int) -> list[Path]:
    return sorted(device(lab, node).glob("**/segment-*"))


def settles(cluster: Nodes, seconds: float) -> bool:
    """Whether it comes to say `protected` ten times in a row, which takes 3 s."""

    def stays(_: object) -> bool:
        for _ in range(10):
            if not cluster.status()["protected"]:
                return False
            time.sleep(0.3)
        return True

    return cluster.reaches(stays, seconds)
