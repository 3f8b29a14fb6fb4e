"""The nodes keep a mesh's directory while later steps and readers' pins fill the ledger."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from lab import KIB, Lab, Network, expect
from lab.links import received_by
from sluice import Array, Declaration, IndexList

HOST, PRODUCERS, CONSUMERS, CELLS, RUN = 30, 8192, 4096, 2**21, 8
LITTLE = 100 * KIB

STATION = """
    step = client.reader("mesh", "station").next()
    assert step.number == 0 and np.array_equal(step["temp"][:100], np.arange(100))
    step.unpin()
    print("read")
"""


def test_running_ahead_evicts_mesh_directory(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(4, "--memory", "256MiB", network=network)
    cluster.start_all()
    place = network.on(HOST)

    def cost_of_100_cells() -> int:
        before = received_by(HOST)
        assert lab.rank(STATION, *place).wait() == 0
        return received_by(HOST) - before

    client, pool = cluster.connect(), ThreadPoolExecutor(32)
    groups = {"analysis": CONSUMERS, "station": 1}
    mesh = Declaration(
        [Array("temp", "uint8", (CELLS,))],
        participants=PRODUCERS,
        consumers=groups,
        fill_timeout=300,
    )
    runs = np.random.default_rng(0).permutation(CELLS // RUN)
    owned = (RUN * runs[:, None] + np.arange(RUN)).reshape(PRODUCERS, -1)
    writers = pool.map(lambda rank: client.writer("mesh", rank), range(PRODUCERS))
    ranks = [
        (writer, IndexList(cells), {"temp": cells.astype(np.uint8)})
        for writer, cells in zip(writers, owned, strict=True)
    ]

    def put(step: int, count: int = PRODUCERS) -> None:
        for pending in [
            writer.start_put(step, values, mesh, start=(cells,))
            for writer, cells, values in ranks[:count]
        ]:
            pending.wait()

    put(0)
    at_first = cost_of_100_cells()
    assert 0 < at_first < LITTLE, "the directory must fit"

    if trigger:
        put(1)
        put(2, PRODUCERS - 1)
    opened = list(
        pool.map(lambda rank: client.reader("mesh", "analysis", rank).next(), range(CONSUMERS))
    )
    time.sleep(3)  # The nodes look at the directory's room once a second.
    later = cost_of_100_cells()
    assert {step.number for step in opened} == {0}
    nodes = cluster.await_protected(4)["nodes"]
    assert all(node["memory_used"] < node["memory_capacity"] / 4 for node in nodes)

    seen = (
        f"a reader received {later // KIB} KiB for 100 cells of step 0, which had "
        f"cost {at_first // KIB} KiB before"
    )
    print(seen)
    expect(later < LITTLE, seen)
