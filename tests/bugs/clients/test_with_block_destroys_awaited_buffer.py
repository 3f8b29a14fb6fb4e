"""The manual's early put can be retried after its error has left the `with` block."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect


def test_with_block_destroys_awaited_buffer(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = sluice.Declaration(
        [sluice.Array("t", "float64", 4)], consumers={"g": 1}, queue_limit=1
    )
    reader, writer, field = client.reader("s", "g"), client.writer("s"), np.ones(4)
    writer.put(0, {"t": field}, layout)
    pending = writer.start_put(1, {"t": field}, layout, buffer=field.nbytes, timeout=1)
    pending.wait_copied()
    field += 1
    last_call = pending.wait if trigger else pending.done
    with pytest.raises(sluice.SluiceError), writer:
        last_call()

    reader.next().release()
    error = error_of(pending.retry)
    expect(error is None, f"the buffer had the only copy of step 1, and retry says: {error}")
    assert reader.next()["t"][0] == 1
