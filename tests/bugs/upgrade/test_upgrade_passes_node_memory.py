"""No node passes its --memory in an upgrade in place, though the ledger has borrowed half of it."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lab import MIB, SLUICE, THREE, Lab, Nodes, expect, release
from lab.boxes import put_many_boxes
from lab.memory import memory_of


def test_upgrade_passes_node_memory(lab: Lab, trigger: bool) -> None:
    old = release("0.4.0") / "bin/sluice"
    cluster = Nodes(lab.folder / "cluster", 3, ("--memory", "256MiB"), (), None, old)
    cluster.start_all()
    cluster.call(lambda old: put_many_boxes(old.connect(), "boxes", steps=2, ranks=30))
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
