"""With no fault, every node passes its --memory when someone opens a step whose large catalog has
left a full cluster.

Trigger: a stream's steps have many boxes that change, as an adaptive mesh has, and its reader lags,
so their catalogs leave. Other streams' backlogs then take the memory that the ledger gave back. An
observer, an export or a second group opens one of those steps. With 660,000 boxes a step, nodes of
256 MiB take 267.
Cause: src/core/catalogs/catalog_rules.cpp (`MakeRoomToRecall`) borrows what it can, and lets the
first catalog return whether or not that was enough. No room is kept for it while it is away, and it
may be as large as the loan that it first needed.
"""

import numpy as np

from lab import MIB, Lab, declaration, expect, noise, open_bug
from lab.boxes import put_many_boxes
from lab.memory import fill_with_data, peak_of


@open_bug("opening_a_large_catalog_passes_memory", "returning_catalog_passes_node_memory")
def test_opening_a_large_catalog_passes_memory(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--memory", "256MiB")
    cluster.start_all()
    client = cluster.connect()
    put_many_boxes(client, "boxes", steps=5, ranks=33)
    with client.writer(
        "large"
    ) as writer:  # To make room for it, all catalogs but the oldest leave.
        for step in range(2):
            writer.put(step, {"a": np.frombuffer(noise(64 * MIB), np.uint8)}, declaration(64 * MIB))
    if trigger:
        fill_with_data(client)
    assert max(peak_of(cluster, node) for node in range(3)) <= 256 * MIB

    observer = client.observer("boxes")
    for step in (3, 2, 4, 1):
        observer.open(step)

    peak = max(peak_of(cluster, node) for node in range(3))
    expect(peak <= 256 * MIB, f"a node of 256 MiB took {peak // MIB} MiB")
