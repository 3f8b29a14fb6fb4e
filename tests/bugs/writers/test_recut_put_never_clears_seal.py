"""A seal succeeds once a failed put's cells have been saved, even in other boxes."""

import numpy as np

from lab import Lab, declaration, error_of, expect, filled


def test_recut_put_never_clears_seal(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    writer, layout = client.writer("s"), declaration(8, queue_limit=1)
    writer.put(0, filled(8), layout)
    assert error_of(
        writer.start_put(1, {"a": np.ones(8, "uint8")}, layout, seal=False, timeout=0.5).wait
    )
    client.reader("s", "g").next().release()
    size = 4 if trigger else 8
    for start in range(0, 8, size):
        writer.put(1, {"a": np.ones(size, "uint8")}, layout, start=(start,), seal=False)
    errors = [error_of(lambda: writer.put(1, {}, layout)) for _ in range(3)]
    expect(errors[-1] is None, errors[-1])
