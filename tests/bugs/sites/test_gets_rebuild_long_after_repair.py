"""Gets that wait their turn while a dead node's fragments are repaired do not rebuild those."""

import numpy as np

import sluice
from lab import MIB, Lab, Network, eventually, expect
from lab.links import limit_link_to, received_by

HOST, PRODUCERS, READERS = 30, 32, 128

ANALYSIS = """
    from concurrent.futures import ThreadPoolExecutor
    field, clients = np.load("field.npy"), [sluice.connect() for _ in range(128)]
    print("connected")
    input()

    def read(rank):
        step = clients[rank].reader("s", "g", rank).next()
        own = np.s_[:, 64 * rank : 64 * (rank + 1)]
        assert (step["a"][own] == field[own]).all()
        step.release()

    list(ThreadPoolExecutor(128).map(read, range(128)))
"""


def test_gets_rebuild_long_after_repair(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(12, network=network)
    cluster.start_all()
    field = np.random.default_rng(0).integers(0, 2**31, (32 * PRODUCERS, 64 * READERS), "int32")
    np.save("field.npy", field)
    arrays = [sluice.Array("a", "int32", field.shape)]
    declared = sluice.Declaration(arrays, participants=PRODUCERS, consumers={"g": READERS})
    client = cluster.connect()
    for rank, rows in enumerate(np.split(field, PRODUCERS)):
        with client.writer("s", rank) as writer:
            writer.put(0, {"a": rows}, declared, start=(32 * rank, 0))
    analysis = lab.rank(ANALYSIS, *network.on(HOST))
    assert analysis.stdin is not None
    limit_link_to(HOST)

    def await_repair() -> None:
        cluster.await_status(lambda now: now["protected"] and now["nodes"][7]["state"] == "dead")

    cluster.kill(7)
    if not trigger:
        await_repair()
    analysis.stdin.write(b"\n")
    analysis.stdin.flush()
    await_repair()

    before = received_by(HOST)
    eventually(lambda: analysis.poll() is not None or received_by(HOST) - before > 8 * field.nbytes)
    more = (received_by(HOST) - before) // MIB
    expect(
        analysis.poll() == 0,
        f"since the repair, readers of 32 MiB have fetched {more} MiB, and are not done",
    )
