"""Gets that begin together on one client fetch a mesh's lists once between them."""

import numpy as np

from lab import MIB, Lab, Network, expect
from lab.links import received_by
from sluice import Array, Declaration, IndexList

HOST, PRODUCERS, CELLS, THREADS = 30, 16, 2**23, 128
STEP = 4 * CELLS

READER = """
    import threading
    from concurrent.futures import ThreadPoolExecutor

    def peak():
        return int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) * 1024

    def get(first):
        together.wait()
        return temp[first : first + {share}]

    temp = client.reader("mesh", "analysis").next()["temp"]
    together, before = threading.Barrier({threads}), peak()
    if {one_get_first}:
        temp[:1]
    with ThreadPoolExecutor({threads}) as pool:
        got = np.concatenate(list(pool.map(get, range(0, {cells}, {share}))))
    grown = peak() - before
    assert np.array_equal(got, np.arange({cells}))
    print("read")
    print(grown)
"""


def test_simultaneous_gets_each_hold_all_lists(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(4, "--memory", "128MiB", network=network)
    cluster.start_all()
    place = network.on(HOST)

    client = cluster.connect()
    mesh = Declaration(
        [Array("temp", "float32", (CELLS,))], participants=PRODUCERS, consumers={"analysis": 1}
    )
    for rank, cells in enumerate(
        np.random.default_rng(0).permutation(CELLS).reshape(PRODUCERS, -1)
    ):
        with client.writer("mesh", rank) as writer:
            writer.put(0, {"temp": cells.astype(np.float32)}, mesh, start=(IndexList(cells),))

    program = READER.format(
        cells=CELLS, threads=THREADS, share=CELLS // THREADS, one_get_first=not trigger
    )
    grown = int(lab.rank(program, *place).stdout.readline())
    assert grown > STEP
    assert received_by(HOST) > CELLS

    seen = (
        f"for a step of {STEP // MIB} MiB, the reader grew by {grown // MIB} MiB and "
        f"received {received_by(HOST) // MIB} MiB"
    )
    print(seen)
    # Both of the manual's bounds, and twice what the reader's own arrays take.
    expect(grown < (256 + 128) * MIB + 4 * STEP and received_by(HOST) < 8 * STEP, seen)
