"""A stream that waits for room holds up no other."""

from functools import partial
from itertools import count

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import BackpressureError


def fill_backlog(writer: sluice.Writer, size: int) -> int:
    """Returns the number of steps that were put before one was held."""
    for step in count():
        put = partial(writer.put, step, filled(size), declaration(size), timeout=2)
        while error := error_of(put):
            if isinstance(error, BackpressureError):
                return step
            assert isinstance(error, sluice.errors.UnavailableError)
    raise AssertionError


@open_bug("waiting_stream_stops_others")
def test_waiting_stream_stops_others(lab: Lab) -> None:
    """A reader keeps each step until it has the next, beside a stopped one and a newcomer."""
    client, size = lab.up("--nodes", 10).connect(), 2 * MIB
    pairs, reader = client.writer("pairs"), client.reader("pairs", "g")
    pairs.put(0, filled(size), declaration(size))
    kept = reader.next()
    fill_backlog(client.writer("stopped"), 4 * MIB)
    assert fill_backlog(client.writer("new"), 80 * MIB) == 0

    for step in range(1, 20):
        put = partial(pairs.put, step, filled(size), declaration(size), timeout=20)
        expect(error_of(put) is None, f"step {step} waits for the newcomer")
        before, kept = kept, reader.next()
        before.release()
