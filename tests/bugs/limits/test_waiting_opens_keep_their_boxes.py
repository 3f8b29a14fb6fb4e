"""A node's whole process stays within `--memory`, whatever its waiting calls have brought.

Each of 1,000 readers gets its tile of 250 arrays, and then waits for the next step. They have one
gateway, as they would on average with 3,000 readers on three nodes.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sluice
from lab import MIB, Lab, expect
from lab.memory import peak_of

READERS = 1000
ARRAYS = 250
AXES = 3


def test_waiting_opens_keep_their_boxes(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    lead = (1,) * (AXES - 1)
    fields = {f"v{n}": np.ones((*lead, READERS + n), np.uint8) for n in range(ARRAYS)}
    arrays = [sluice.Array(name, "uint8", field.shape) for name, field in fields.items()]
    declared = sluice.Declaration(arrays, consumers={"g": READERS})
    writer = cluster.connect().writer("s")
    writer.put(0, fields, declared)

    analysis = cluster.connect()
    readers = [analysis.reader("s", "g", rank, timeout=None) for rank in range(READERS)]
    for rank, reader in enumerate(readers):
        names = list(fields) if trigger else ["v0"]
        tile = np.zeros((len(names), *lead, 1), np.uint8)
        origin = (0,) * (AXES - 1)
        step = reader.next()
        step.read_into([sluice.Piece(v, tile[n], (*origin, rank + n)) for n, v in enumerate(names)])
        assert tile.all()
        step.release()
    assert max(peak_of(cluster, node) for node in cluster.running()) <= 56 * MIB

    writer.put(1, fields, declared, seal=False)
    begun = threading.Barrier(READERS + 1)

    def wait_for_step(reader: sluice.Reader) -> None:
        begun.wait()
        reader.next().release()

    with ThreadPoolExecutor(READERS) as pool:
        waits = [pool.submit(wait_for_step, reader) for reader in readers]
        begun.wait()
        for _ in range(100):  # These are answered after the requests before them have been read.
            analysis.status()
        writer.put(1, [], declared)
        for wait in waits:
            wait.result()
    peak = max(peak_of(cluster, node) for node in cluster.running())
    print(f"{peak / MIB:.1f} MiB")
    expect(peak <= 64 * MIB, f"a node of 64 MiB took {peak / MIB:.1f}")
