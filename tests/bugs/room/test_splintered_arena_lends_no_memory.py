"""No node passes its --memory when a backlog's records would borrow free room that lies between
small fragments, and so frees no page."""

import numpy as np

from lab import MIB, Lab, declaration, error_of, expect, filled, noise
from lab.memory import fill_with_catalogs, memory_of

RANKS, BYTES = 400, 3000


def test_splintered_arena_lends_no_memory(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--memory", "128MiB", init=("--parity", 2))
    cluster.start_all()
    client = cluster.connect()
    tiles = {"field": {"a": np.frombuffer(noise(BYTES), np.uint8)}, "probe": filled(8)}
    writers = {name: [client.writer(name, rank) for rank in range(RANKS)] for name in tiles}
    declared = {
        name: declaration(tile["a"].size * RANKS, participants=RANKS)
        for name, tile in tiles.items()
    }
    order = [(rank, name) for rank in range(RANKS) for name in tiles]
    if not trigger:
        order.sort(key=lambda put: put[1])  # The same puts, but one stream's after the other's.

    def put_steps() -> None:
        for step in range(1000):
            for rank, name in order:
                start = (rank * tiles[name]["a"].size,)
                writers[name][rank].put(step, tiles[name], declared[name], start=start, timeout=5)

    assert error_of(put_steps), "memory never filled"
    assert len(cluster.steps("field")) > 40
    client.retire("field", "g")
    steps = fill_with_catalogs(client, "s")

    most = max(memory_of(cluster, node) for node in range(3))
    expect(most <= 128 * MIB, f"behind {steps} steps, a node of 128 MiB takes {most // MIB} MiB")
