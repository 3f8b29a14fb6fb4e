"""After a rewind past an unfinished step, the manual's loop that survives a rewind never gets
another step.

Trigger: a model saves its checkpoint while one rank's put of the step before is still under way,
and dies. It is rewound to the step after the checkpoint, as docs/restarting.md says. The rewind
succeeds in silence, and the reader gets `incomplete` at every call. Nobody can finish that step,
yet the loop of docs/python.md takes the error for a model that will return. The backlog then fills
the cluster.
"""

from contextlib import suppress

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError, RewoundError


def test_cut_off_step_stops_readers_for_good(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    halves = declaration(200, participants=2)

    def put(step: int, ranks: range) -> None:
        for rank in ranks:
            writer = client.writer("s", rank)
            writer.put(step, filled(100), halves, start=(100 * rank,))
            writer.detach()

    put(0, range(1 if trigger else 2))
    if error_of(lambda: client.rewind("s", 1)):
        assert trigger
        return  # A refusal tells the operator.
    put(1, range(2))
    client.close_stream("s")

    reader, read = client.reader("s", "g"), []
    for _ in range(10):
        with suppress(IncompleteError, RewoundError):
            for step in reader:
                read.append(step.number)
                step.release()
    expect(1 in read, f"after ten calls, the reader has had {read}")
