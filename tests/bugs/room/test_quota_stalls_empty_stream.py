"""A stream under a quota puts one step, and then waits for ever, although that step is released and
the whole cluster is empty.

Trigger: a cap on memory that holds a step's declared size, but not what its undeclared small puts
take. The first step is finished past the cap, as the manual says. Every later one gets
`backpressure` and "try again later", with nothing to wait for. Flash does not help.
Cause: src/core/windows/promise.cpp (`RoomToAdmit`) asks for what the last step took, and bounds
that guess by free memory but not by the quota. `CheckWindowFits`, which decides on `too_large`,
leaves the guess out. So the step is neither admitted nor refused.
"""

from functools import partial

from lab import KIB, MIB, Lab, declaration, error_of, expect, filled
from sluice.errors import TooLargeError

PIECE, PIECES = 40 * KIB, 500


def test_quota_stalls_empty_stream(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 10).connect()
    client.set_quota("s", memory=(30 if trigger else 45) * MIB)
    writer, reader = client.writer("s"), client.reader("s", "g")
    declared = declaration(PIECE * PIECES)

    for step in range(3):
        for index in range(PIECES):
            put = partial(writer.put, step, filled(PIECE), declared, start=(index * PIECE,))
            error = error_of(partial(put, seal=index == PIECES - 1, timeout=20))
            if isinstance(error, TooLargeError) and "quota" in str(error):
                assert trigger
                return  # A plain refusal is right too.
            expect(error is None, f"step {step} waits in an empty cluster: {error!r}")
        reader.next().release()
