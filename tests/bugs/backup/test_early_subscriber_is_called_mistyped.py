"""A subscriber gets `no_such_array` only if no step had its arrays, and may start before an import.

For a group that has subscribed already, `ImportSubscriptions` (core/rules/subscriptions.cpp) does
not take over `arrays_seen`. So a reader of a rare array fails if the last job has no step with it.
"""

import numpy as np

import sluice
from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import EndOfStreamError


def test_early_subscriber_is_called_mistyped(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    with first.connect() as client:
        client.subscribe("s", "monthly", arrays=["rare"])
        model = client.writer("s")
        model.put(0, {"rare": np.uint8(1)}, sluice.Declaration([sluice.Array("rare", "uint8")]))
        model.detach()
        client.reader("s", "monthly").next().release()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    client = second.connect()
    if trigger:
        client.subscribe("s", "monthly", arrays=["rare"])
    second.sluice("import", "--from", "saved").must()
    client.subscribe("s", "monthly", arrays=["rare"])
    with client.writer("s") as model:
        model.put(1, filled(8), declaration(8))
    end = error_of(client.reader("s", "monthly").next)
    expect(isinstance(end, EndOfStreamError), end)
