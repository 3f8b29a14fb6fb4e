"""A node keeps within its memory while it takes on a ledger that has borrowed much of it."""

import operator
import re
from pathlib import Path

from lab import (
    KIB,
    MIB,
    PATIENCE,
    Lab,
    Nodes,
    declaration,
    eventually,
    expect,
    filled,
    wait_until,
)

MEMORY = 192 * MIB


def pile_up_records(cluster: Nodes, steps: int = 5000) -> None:
    """They take over half of memory, and their data almost none."""
    writer = cluster.connect().writer("s")
    for step in range(steps):
        declared = declaration(8, attrs={"history": f"{step:8}" * 250})
        writer.put(step, filled(8), declared, timeout=PATIENCE)


def bytes_of(cluster: Nodes, node: int, figure: str) -> int:
    status = Path(f"/proc/{cluster.processes[node].pid}/status").read_text()
    return int(re.findall(rf"{figure}:\s+(\d+)", status)[0]) * KIB


def expect_within_memory(cluster: Nodes, node: int, memory: int = MEMORY) -> None:
    peak = bytes_of(cluster, node, "VmHWM")
    expect(peak <= memory, f"node {node} took {peak // MIB} MiB")


def arena_bytes(cluster: Nodes, node: int) -> tuple[int, int]:
    """What is allocated, and its size."""
    arena = next(cluster.memory_folder(node).rglob("arena")).stat()
    return arena.st_blocks * 512, arena.st_size


def test_returning_node_outgrows_memory(lab: Lab) -> None:
    cluster = lab.nodes(3, "--memory", MEMORY)
    cluster.start_all()
    pile_up_records(cluster)
    for node, fault in enumerate((cluster.wipe, cluster.power_off)):
        cluster.await_protected(3)
        fault(node)
        cluster.start_all()
        expect_within_memory(cluster, node)

    cluster.sluice("rewind", "s", 0).must()
    wait_until(lambda: operator.ge(*arena_bytes(cluster, 2)), "the loan's return")

    def fits() -> bool:
        heap_and_code = bytes_of(cluster, 2, "RssAnon") + bytes_of(cluster, 2, "RssFile")
        return arena_bytes(cluster, 2)[0] + heap_and_code <= MEMORY

    expect(eventually(fits), "the heap keeps what the arena has taken back")


def test_lagging_node_outgrows_memory(lab: Lab) -> None:
    cluster = lab.nodes(3, "--memory", 2 * MEMORY)
    cluster.start_all()
    cluster.pause(2)
    pile_up_records(cluster, 12_000)
    cluster.resume(2)
    cluster.await_protected(3)
    expect_within_memory(cluster, 2, 2 * MEMORY)
