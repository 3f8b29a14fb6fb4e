"""An empty seal does not pass a failed non-blocking put, even if that was a sealing one."""

import numpy as np

import sluice
from lab import Lab, error_of, expect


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
