"""Every node passes its `--memory` by a tenth at the same moment, when a reader that is behind
reaches a finely cut step.

Trigger: analysis falls behind until memory is full, with or without flash, and one step of the
backlog has many more boxes or ranks than the oldest, such as a daily full field among hourly ones.
No fault is needed. Under a job's limit on memory all nodes would be killed together.
Cause: the step's catalog leaves the ledger, and the backlog takes the memory that it had borrowed.
src/core/catalogs/catalog_rules.cpp (`MakeRoomToRecall`) then brings the catalog back to every node,
and returns true although the loan has failed. It evicts nothing for it.
"""

import re
from pathlib import Path

from lab import MIB, Lab, expect, open_bug
from lab.boxes import BOXES_A_PUT, fall_behind

MEMORY = 256 * MIB


def peak_of(pid: int) -> int:
    (kib,) = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(kib) << 10


@open_bug("returning_catalog_passes_node_memory", "opening_a_large_catalog_passes_memory")
def test_returning_catalog_passes_node_memory(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6, "--memory", MEMORY, "--flash", "512MiB")
    cluster.start_all()
    client = cluster.connect()
    fall_behind(client.writer("s"), boxes=1_000_000 if trigger else BOXES_A_PUT, steps=60)

    reader = client.reader("s", "g")
    for _ in range(2):
        with reader.next() as step:
            assert step["a"][0] == 1
            step.release()

    peaks = [peak_of(process.pid) // MIB for process in cluster.processes.values()]
    expect(max(peaks) * MIB <= MEMORY, f"nodes of {MEMORY // MIB} MiB took {peaks}")
