"""An analysis that is restarted after a rewind is told of that, and goes on, as in release 0.6.0.

Its one reader had read steps 0 to 9. The model rewinds to step 3, and both start again. Got: the
new reader gets `rewound`, and then `fenced`: "another reader has read and released step 6". The
control rewinds to step 7, which leaves the consumer a mark.

Cause: a new reader inherits the consumer's marks, but not those that the rewind has set aside.
`KnownReads::SeeDiscarded` then compares these with the nothing that it had in that attempt.

Rule: what was read before a reader began never fences it.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("restarted_reader_is_fenced_by_rewind")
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
