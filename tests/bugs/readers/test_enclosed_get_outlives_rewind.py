"""A get that starts after another client's rewind or abort has returned gives the discarded bytes
of a small step.

Trigger: plain use. A reader opens a step of up to some tens of KiB, another client discards it, and
the reader then gets it, all within 20 ms. docs/model.md warns of it. The reader takes a value of
the discarded attempt, with no error.
"""

import time
from functools import partial

from lab import Lab, declaration, error_of, expect, filled


def test_enclosed_get_outlives_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5)
    client, other = cluster.connect(), cluster.connect()
    stale = []
    for turn in range(60):
        stream, discard = f"s{turn}", (other.rewind, other.abort)[turn % 2]
        with client.writer(stream) as writer:
            for number in (0, 1):
                writer.put(number, filled(1000, number), declaration(1000))
        reader = client.reader(stream, "g")
        with reader.next() as first:
            assert first["a"][0:].size == 1000  # The next open foresees the same get.
            first.release()
        step = reader.next()
        if not trigger:
            time.sleep(0.1)
        discard(stream, 1)
        if error_of(partial(step["a"].read, slice(0, None))) is None:
            stale.append(stream)
    expect(
        not stale, f"{len(stale)} of 60 gets gave a step that had been discarded before they began"
    )
