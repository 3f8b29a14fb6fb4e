"""A stream's only step waits for the ledger, in a cluster that is nine tenths empty, until another
stream's tiny steps are released.

Promise: a stopped reader stops no other stream that has a window (docs/admission.md), and the
ledger borrows up to three quarters of the free memory for data (docs/limits.md).
Trigger: no flash. Ranks put a small field and a probe of 8 bytes in turn, and the field's backlog
is freed while the probe's stays. A third stream, which has a window, then puts a step of 160,000
boxes.
Cause: the probes lie on every page of the arena. `LoanIsCovered` in src/core/budget/loan.cpp counts
the free room between them as used, and nothing moves them together.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug
from lab.boxes import put_in_boxes

RANKS, BOXES = 200, 160_000


@open_bug("splinters_stall_needed_step")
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
