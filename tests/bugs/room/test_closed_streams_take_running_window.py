"""A job that opens a stream for each step, and whose reader is down, takes the reserve and the
whole window of a running stream, which then stops.

Trigger: no flash, or full flash, and nothing declared. One job names a stream for each output, as
it would a file, and closes it. The same steps in one stream leave the neighbour its window, as the
control shows. journal/windows.md rejects a rule under which "many unread streams of one step would
end every guarantee", but they do. Nothing is left for repair either.
Cause: src/core/windows/window.cpp (`WhatIsLeftOf`) makes each closed stream's step a `kFirst` part.
`RequestsInOrder` in src/core/windows/grants.cpp sorts a stream that has no step at the moment after
all of those, and after each newcomer, so its granted window is the first to go.
"""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of

SIZE, OTHER = 8 * MIB, 4 * MIB


def test_closed_streams_take_running_window(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8).connect()
    ice, reader = client.writer("ice"), client.reader("ice", "g")
    ice.put(0, filled(SIZE), declaration(SIZE))
    reader.next().release()

    for output in count():
        stream, step = (f"out-{output}", 0) if trigger else ("out", output)
        writer = client.writer(stream)
        if refusal_of(partial(writer.put, step, filled(OTHER), declaration(OTHER), timeout=2)):
            break
        writer.close() if trigger else writer.detach()

    error = error_of(partial(ice.put, 1, filled(SIZE), declaration(SIZE), timeout=20))
    expect(error is None, f"the running stream has lost its window: {error!r}")
