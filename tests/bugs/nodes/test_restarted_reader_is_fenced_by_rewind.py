"""A reader that restarts after a rewind is not fenced for what its predecessor had read."""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_restarted_reader_is_fenced_by_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model = cluster.connect()
    with model.writer("s") as writer:
        for number in range(10):
            writer.put(number, filled(8, number), declaration(8))
    with cluster.connect() as analysis:
        for step in analysis.reader("s", "g"):
            step.release()
    first = 3 if trigger else 7
    model.rewind("s", first)
    with model.writer("s") as writer:
        writer.put(first, filled(8), declaration(8))

    reader = cluster.connect().reader("s", "g")
    assert isinstance(error_of(reader.next), sluice.errors.RewoundError)
    error = error_of(reader.next)
    expect(error is None, error)
