"""Nodes pass --memory when they take over a full store from 0.4.0 that has a finely cut step.

Promise: a node's whole process stays within --memory (docs/guarantees.md).
Trigger: under 0.4.0 and without flash, a step of a million boxes is followed by a backlog that
fills memory. The nodes are stopped and upgraded, and the reader catches up. In the control, today's
nodes fill the store and are restarted.
Cause, from reading: 0.4.0 kept no loan for a catalog that is away, and `KeepRecallLoan` in
src/core/catalogs/recall_room.cpp finds nothing left to borrow. `MakeRoomToRecall` then lets the
catalog return without one.
"""

from lab import MIB, SLUICE, Lab, expect, open_bug, release
from lab.boxes import fall_behind
from lab.memory import peak_of

NODES, MEMORY = 6, 256 * MIB


@open_bug("upgrade_of_full_store_passes_memory", by_chance=True)
def test_upgrade_of_full_store_passes_memory(lab: Lab, trigger: bool) -> None:
    first = release("0.4.0") / "bin/sluice" if trigger else SLUICE
    cluster = lab.nodes(NODES, "--memory", MEMORY, program=first)
    cluster.start_all()
    cluster.call(lambda old: fall_behind(old.connect().writer("s"), boxes=1_000_000, steps=100))
    cluster.stop()
    cluster.program = SLUICE
    cluster.start_all()
    at_start = [peak_of(cluster, node) // MIB for node in range(NODES)]

    reader = cluster.connect().reader("s", "g")
    for _ in range(2):
        with reader.next() as step:
            assert step["a"][0] == 1
            step.release()

    peaks = [peak_of(cluster, node) // MIB for node in range(NODES)]
    expect(max(peaks) * MIB <= MEMORY, f"nodes of 256 MiB took {at_start}, and then {peaks}")
