"""Readers are not told that a step's only rank has ended without it, for as long as that step waits
behind a queue limit.

Trigger: a slow group holds the queue full, the model's put gets `backpressure`, and the model
closes its writer and ends. Another group gets `not_yet`, and "waiting for room", for a step that
nobody will put. With no timeout it hangs until the slow group releases.
Cause: src/node/leader/warden.cpp (Overdue) never judges a step without room, unless its rank is
lost. One that closed is not.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("queue_limit_hides_dead_rank")
def test_queue_limit_hides_dead_rank(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = declaration(
        8, consumers={"quick": 1, "slow": 1}, fill_timeout=2, queue_limit=1 if trigger else 2
    )
    with client.writer("s") as model:
        model.put(0, filled(8), layout)
        if trigger:
            assert error_of(lambda: model.put(1, filled(8), layout, timeout=2))
        else:
            client.declare("s", 1, layout)
    reader = client.reader("s", "quick", timeout=12)
    reader.next().release()

    error = error_of(reader.next)
    expect(
        isinstance(error, sluice.errors.IncompleteError),
        f"six fill timeouts after the rank has closed, the reader got {error!r}",
    )
