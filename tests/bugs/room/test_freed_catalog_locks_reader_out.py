"""A reader that is catching up can open no further step, with "the ledger is full of readers' open
steps", although it has none open.

Trigger: with or without flash, analysis falls behind until memory is full, and one step of the
backlog has many more boxes or ranks than the oldest. The reader reads and releases that step. From
then on each open gets `backpressure`, and only a release without reading would end that.
Cause: the step's catalog came back with no loan (`MakeRoomToRecall` in
src/core/catalogs/catalog_rules.cpp), and is remembered once the step is freed.
src/core/budget/metadata_room.cpp (`MakeRoomForPin`) tries only to borrow. Unlike its neighbours it
does not forget freed steps.
"""

from lab import Lab, error_of, expect, open_bug
from lab.boxes import BOXES_A_PUT, fall_behind


@open_bug("freed_catalog_locks_reader_out")
def test_freed_catalog_locks_reader_out(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(7, "--memory", "128MiB")
    cluster.start_all()
    client = cluster.connect()
    fall_behind(client.writer("s"), boxes=400_000 if trigger else BOXES_A_PUT, steps=100)
    reader = client.reader("s", "g", timeout=30)

    def read_next() -> None:
        with reader.next() as step:
            assert step["a"][0] == 1
            step.release()

    for step in range(5):
        error = error_of(read_next)
        expect(error is None, f"step {step} cannot be read: {error!r}")
