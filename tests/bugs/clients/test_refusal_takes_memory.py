"""Input that is past a limit is refused with little memory, and a short message."""

import resource
import sys

import pytest

from lab import Lab, expect, run

PROGRAM = """
import resource, numpy as np, sluice
from lab import declaration
client, one = sluice.connect(), np.ones(1, "u1")
given = {given}
before = resource.getrusage({who}).ru_maxrss
try:
    {call}
except sluice.errors.TooLargeError as error:
    print((resource.getrusage({who}).ru_maxrss - before) >> 10, len(str(error)))
"""
# The input, the call, a size that is just past the limit, and one that is far past it.
CASES = {
    "pieces": (
        '[sluice.Piece("a", one, (0,))] * {}',
        'client.writer("s").put(0, given, declaration(8))',
        262_145,
        2_621_440,
    ),
    "name": ('"x" * {}', "client.declare(given, 0, declaration(8))", 256, 100 << 20),
}


@pytest.mark.parametrize("case", CASES)
def test_refusal_takes_memory(lab: Lab, trigger: bool, case: str) -> None:
    lab.up("--flash", 0)
    given, call, just_past, far_past = CASES[case]
    given = given.format(far_past if trigger else just_past)
    program = PROGRAM.format(given=given, call=call, who=resource.RUSAGE_SELF)
    mib, message_bytes = map(
        int, run(sys.executable, "-c", program, quiet=True).must().text.split()
    )
    expect(mib < 500 and message_bytes < 1000, f"{mib} MiB, and a message of {message_bytes} bytes")
