"""A sealing put with a buffer gets `cancelled` at every retry, although the earlier put that failed
has since succeeded.

Trigger: a non-blocking put that does not seal runs out of time. The rank repeats it with its pieces
in another order, which is a valid repeat, and that succeeds. The sealing put has a buffer, so the
model has overwritten its arrays by the time it is refused, and its retries never succeed. The same
follows a put that was refused for a wrong box or name and has been corrected: that one can never
succeed. Only an unbuffered seal, which must fail once, clears the state, and nothing says so.
Cause: src/client/writing.cpp (BoxesOf) names a put by its pieces in the caller's order, so the
repeat does not clear `unconfirmed`. Line 177 then keeps the entry for as long as the seal has a
buffer.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug


@open_bug("buffered_seal_is_refused_for_good")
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
