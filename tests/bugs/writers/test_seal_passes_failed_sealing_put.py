"""An empty seal that follows a failed non-blocking put opens the step with that put's boxes as
holes, if the put was a sealing one too.

Trigger: a rank starts its put, and ends the step with an empty put, such as Fortran's
`writer%seal`. It has not passed `seal=False`, which nothing shows, since a second seal is harmless
while puts succeed. Then a put runs out of time under backpressure, and the seal behind it gets
room. Readers get the fill value for the rank's tile, with no error. The buffer has the only copy,
and `retry` gets `conflict`. Neither call needs a buffer for the hole, the seal may be a blocking
one, and any failure will do: a put that was refused for a value too large for float32 gave a step
of fill values too.
Cause: `Put` in src/client/writing.cpp notes a non-blocking put as unconfirmed only if it does not
seal.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug


@open_bug("seal_passes_failed_sealing_put")
def test_seal_passes_failed_sealing_put(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    array = sluice.Array("t", "float64", 4, fill=1e20)
    layout = sluice.Declaration([array], consumers={"g": 1}, queue_limit=1)
    writer, reader = client.writer("s"), client.reader("s", "g")
    field = np.zeros(4)

    def start(step: int, timeout: float) -> list[sluice.PendingPut]:
        field[:] = step
        put = writer.start_put(step, {"t": field}, layout, seal=trigger, timeout=timeout, buffer=32)
        put.wait_copied()
        field[:] = -1
        return [put, writer.start_put(step, {}, layout, buffer=32)]

    for call in start(0, 60):
        call.wait()
    put, seal = start(1, 2)
    assert isinstance(error_of(put.wait), sluice.errors.RetryableError)
    reader.release(0)
    error_of(seal.wait)
    errors = [error_of(put.retry), error_of(seal.retry)]

    got = reader.open(1)["t"][:].tolist()
    expect(got == [1] * 4, f"the reader got {got}, and the retries {errors}")
