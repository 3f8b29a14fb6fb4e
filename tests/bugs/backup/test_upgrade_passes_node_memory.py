"""In an orderly upgrade in place, every node at once passes its --memory by up to 40%, if the
ledger has borrowed memory.

Trigger: SIGTERM to three nodes of 0.4.0 of 256 MiB that hold two steps of 600,000 boxes, and a
start of the new release. They take 260 to 360 MiB (heap, arena and pages; not the log or the code).
The control restarts 0.4.0, which takes at most 220, as does a later restart of the new release.
Cause: the ledger's loan pays for one state. `Ledger::Replace` (src/core/ledger.cpp) keeps the
sealed ledger and a whole converted state beside it, and asks for no loan (`on_loan_`) on that path.
`EndMigration` then builds a third before it drops either.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lab import MIB, SLUICE, THREE, Lab, Nodes, expect, open_bug, release
from lab.boxes import put_many_boxes
from lab.memory import memory_of


@open_bug("upgrade_passes_node_memory")
def test_upgrade_passes_node_memory(lab: Lab, trigger: bool) -> None:
    old = release("0.4.0") / "bin/sluice"
    cluster = Nodes(lab.folder / "cluster", 3, ("--memory", "256MiB"), (), None, old)
    cluster.start_all()
    put_many_boxes(cluster.connect(), "boxes", steps=2, ranks=30)
    cluster.stop()
    if trigger:
        cluster.program = SLUICE

    peaks = [0, 0, 0]
    with ThreadPoolExecutor() as pool:
        restarted = pool.submit(cluster.start_all)
        while not restarted.done():
            for node in THREE:
                with suppress(OSError, IndexError):
                    peaks[node] = max(peaks[node], memory_of(cluster, node) // MIB)
            time.sleep(0.002)
        restarted.result()
    expect(max(peaks) <= 256, f"nodes of 256 MiB took {peaks} MiB")
