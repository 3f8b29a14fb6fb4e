"""A failed early put can be retried after its writer's `with` block has reported it."""

from contextlib import AbstractContextManager, closing

import numpy as np
import pytest

import sluice
from lab import Lab, expect


def test_with_block_destroys_put_buffer(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = sluice.Declaration(
        [sluice.Array("t", "float64", 4)], consumers={"g": 1}, queue_limit=1
    )
    reader, writer, field = client.reader("s", "g"), client.writer("s"), np.ones(4)
    writer.put(0, {"t": field}, layout)
    pending = writer.start_put(1, {"t": field}, layout, buffer=field.nbytes, timeout=1)
    pending.wait_copied()
    field += 1
    block: AbstractContextManager[sluice.Writer] = writer
    if not trigger:
        block = closing(writer)
    with pytest.raises(sluice.errors.CancelledError), block:
        pass

    reader.next().release()
    try:
        pending.retry()
    except sluice.errors.InvalidArgumentError as error:
        expect(False, f"the buffer had the only copy of step 1, and retry says: {error}")
    assert reader.next()["t"][0] == 1
