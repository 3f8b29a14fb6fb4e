"""A step of 160,000 boxes gets its loan in a cluster that is nine tenths empty, although another
stream's tiny unread steps lie on every page of the arenas."""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.boxes import put_in_boxes

RANKS, BOXES = 200, 160_000


def test_splinters_stall_needed_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, init=("--parity", 2))
    cluster.start_all()
    client = cluster.connect()
    model = client.writer("s")
    model.put(0, filled(MIB), declaration(MIB))
    client.reader("s", "g").next().release()

    tiles = {"field": filled(3000), "probe": filled(8)}
    writers = {(name, rank): client.writer(name, rank) for rank in range(RANKS) for name in tiles}
    order = list(writers) if trigger else sorted(writers)  # Or one stream's after the other's.

    def put_steps() -> None:
        for step in range(1000):
            for name, rank in order:
                size = tiles[name]["a"].size
                declared = declaration(size * RANKS, participants=RANKS)
                writer = writers[name, rank]
                writer.put(step, tiles[name], declared, start=(rank * size,), timeout=5)

    assert error_of(put_steps), "memory never filled"
    client.retire("field", "g")
    error = error_of(partial(put_in_boxes, model, 1, BOXES, MIB))
    expect(error is None, error)
    probes = client.reader("probe", "g")
    for _ in range(20):
        with probes.next() as step:
            expect((step["a"][:] == 1).all(), "a probe has changed")
            step.release()
