"""A seal turns a put that timed out into fill values, if a retry with a wrong box came between.

Promise: after a non-blocking put fails, any other seal gets `cancelled` until those cells are put.
To seal without a put that timed out, one must open the writer again (docs/model.md).
Trigger: the retry does not block either, and is refused for its own box, which has a halo.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, filled
from sluice.errors import BackpressureError, InvalidArgumentError


def test_wrong_retry_lets_seal_pass_failed_put(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    array = sluice.Array("a", "uint8", (8,), fill=0)
    layout = sluice.Declaration([array], consumers={"g": 1}, queue_limit=1)

    def put(cells: int, timeout: float) -> None:
        ones = {"a": np.ones(cells, "uint8")}
        writer.start_put(1, ones, layout, start=(0,), seal=False, timeout=timeout).wait()

    writer.put(0, filled(8), layout)
    assert isinstance(error_of(lambda: put(8, timeout=2)), BackpressureError)
    reader.next().release()
    if trigger:
        assert isinstance(error_of(lambda: put(9, timeout=30)), InvalidArgumentError)

    refusal = error_of(lambda: writer.put(1, {}, layout))
    expect(refusal, refusal or f"the step was sealed, and holds {reader.next()['a'][:]}")
