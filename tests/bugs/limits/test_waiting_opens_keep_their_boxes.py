"""A node's whole process stays within `--memory`.

Each of 1,000 readers gets its tile of 250 arrays, and then waits for the next step. They have one
gateway, as they would on average with 3,000 readers on three nodes. Right: at most 64 MiB. Got: 75
MiB, and 98 MiB if the arrays have five axes. 2,048 readers with 512 clients take all three nodes to
65 to 69 MiB.

Cause: an open carries the boxes of the reader's last get (wire::Open::expected, up to 256, from
client/states/past_plans.cpp). node/gateway/gateway.cpp, Gateway::Open, keeps them, decoded, for as
long as it waits: 36 KiB or more. But node/gateway/control_port.cpp, MostCalls, allows 2 KiB for a
call, and Connection::Serve gives the request's room in the intake back as the wait begins. The sets
`next_after` and `dropped` are kept and uncounted in the same way, and so are the boxes of a get
that waits for its pin: 48 gets of 10,000 points took a node to 86 MiB while it had no quorum.

Rule: what a waiting call keeps is counted by its size, and not by a guess for all calls. A hint
that does not fit is dropped.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sluice
from lab import MIB, Lab, expect, open_bug
from lab.memory import peak_of

READERS = 1000
ARRAYS = 250
AXES = 3


@open_bug("waiting_opens_keep_their_boxes")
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
