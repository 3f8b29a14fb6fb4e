"""No node passes its --memory when an observer opens steps whose large catalogs have left, after
other streams have filled the cluster."""

import numpy as np

from lab import MIB, Lab, declaration, expect, noise
from lab.boxes import put_many_boxes
from lab.memory import fill_with_data, peak_of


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
