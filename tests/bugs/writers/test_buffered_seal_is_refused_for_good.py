"""A seal succeeds once the failed put before it has been repeated, in any order of its pieces."""

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_buffered_seal_is_refused_for_good(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array(name, "float64", 4) for name in "uvt"]
    layout = sluice.Declaration(arrays, consumers={"g": 1}, queue_limit=1)
    u, v, t = (np.full(4, float(value)) for value in range(3))
    writer, reader = client.writer("s"), client.reader("s", "g")
    writer.put(0, {"u": u, "v": v, "t": t}, layout)

    first = writer.start_put(1, {"u": u, "v": v}, layout, seal=False, timeout=0.5)
    assert isinstance(error_of(first.wait), sluice.errors.RetryableError)
    reader.release(0)
    writer.put(1, {"v": v, "u": u} if trigger else {"u": u, "v": v}, layout, seal=False)

    seal = writer.start_put(1, {"t": t}, layout, buffer=t.nbytes)
    seal.wait_copied()
    t[:] = -1
    errors = [error_of(seal.retry) for _ in range(3)]
    expect(errors[-1] is None, f"every put before it has succeeded, but the seal gets {errors}")
    expect(reader.open(1)["t"][:].tolist() == [2] * 4, "the step has other values")
