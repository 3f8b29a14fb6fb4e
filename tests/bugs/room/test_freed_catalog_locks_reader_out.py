"""A reader that is catching up in a full cluster goes on past a finely cut step."""

from lab import Lab, error_of, expect
from lab.boxes import BOXES_A_PUT, fall_behind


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
