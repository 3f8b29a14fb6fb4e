"""A full stream makes another stream's step incomplete, if the model waits in `wait_copied`.

Promise: if a rank's program waits for a put that is held up, the step's time stands still for all
ranks with live writers (docs/model.md). If the arrays do not fit in the buffer, `wait_copied`
waits as `wait` does (docs/early-puts.md).
Trigger: rank 0 waits so for a put to a full stream, and rank 1 waits for rank 0, as at a barrier.
"""

import pytest

from lab import Lab, declaration, error_of, expect
from sluice.errors import NotYetError

RANK = """
    writer, side = client.writer("s", 0), client.writer("side")
    layout = declaration(MIB, queue_limit=1)
    side.put(0, filled(MIB), layout)
    client.declare("side", 1, layout)
    put = side.start_put(1, filled(MIB), {terms}, timeout=None)
    print()
    put.{wait}()
"""


@pytest.mark.parametrize("terms", ["layout, buffer=0.75 * MIB", "buffer=2 * MIB"])
def test_wait_for_copy_blames_other_ranks(lab: Lab, trigger: bool, terms: str) -> None:
    client = lab.up("--nodes", 3).connect()
    first = lab.rank(RANK.format(terms=terms, wait="wait_copied" if trigger else "wait"))
    with client.writer("s", 1):
        client.declare("s", 0, declaration(2, participants=2, fill_timeout=3))
        error = error_of(client.reader("s", "g", timeout=10).next)
    assert first.poll() is None
    expect(isinstance(error, NotYetError), error)
