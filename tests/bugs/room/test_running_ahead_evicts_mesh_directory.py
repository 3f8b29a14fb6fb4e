"""Once the model is two steps ahead, nearly empty nodes drop a mesh's directory that had fitted,
and a small get fetches every list.

Trigger: 4,096 consumers open step 0 of a mesh while its 8,192 producers are still putting step 2. A
new reader of 100 cells of step 0 then receives 3.5 MiB, where it had received 4 KiB. In the
control, the model waits. The mesh does fit. The manual states as a limit that readers fetch all
lists if those do not fit in the ledger's free part. But it also says that the ledger needs no
sizing, since it borrows, and that a backlog needs no setting and does not fill it. Here a backlog
of two steps fills it, nothing is borrowed though 95% of the memory for data is free, and
`--ledger-memory 32MiB` is a cure.
Cause: `Tick` in src/node/gateway/directory_desk.cpp gives the directory only what the records
leave, and no loan counts it. Later steps may take seven eighths of the budget (`Shortfall` in
src/core/budget/loan.cpp), and pins take the rest, since they borrow only far past it
(`MakeRoomForPin` in src/core/budget/metadata_room.cpp). `SweepLater` in src/directory/host.cpp then
drops the bands of the step that is being read, refuses to make them again, and `CutFor` in
src/client/excerpts.cpp turns to the tables. Nothing tells the user or the operator.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from lab import KIB, Lab, Network, expect, open_bug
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


@open_bug("running_ahead_evicts_mesh_directory")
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
