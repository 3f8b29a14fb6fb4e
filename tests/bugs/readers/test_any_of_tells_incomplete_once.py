"""A reader that waits for any of many streams is told `incomplete` once, and then hangs in silence.

Trigger: a rank dies within a step, and the reader calls again after the first `incomplete`, as the
manual advises. A plain `Next` then gets `incomplete` after each further fill timeout. `any_of`
waits for its whole timeout, or for ever if it has none, and ends with the retryable `not_yet`,
which names no reader and no step. It is the same if the rank has returned meanwhile and died a
second time.
Cause: src/node/gateway/gateway.cpp. Peek turns `incomplete` into `not_yet` for a step in
`known_incomplete`, and lacks the second wait that Open has (SecondWaitFor).
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import IncompleteError

FILL_TIMEOUT = 1


@open_bug("any_of_tells_incomplete_once")
def test_any_of_tells_incomplete_once(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = declaration(16, participants=2, fill_timeout=FILL_TIMEOUT)
    client.writer("s", 0).put(0, filled(8), layout)  # Rank 1 never comes.
    reader = client.reader("s", "g", timeout=15)
    wait = client.any_of([reader], timeout=15).next if trigger else reader.next
    assert isinstance(error_of(wait), IncompleteError)
    again = error_of(wait)
    expect(isinstance(again, IncompleteError), f"after 15 fill timeouts it got {again!r}")
