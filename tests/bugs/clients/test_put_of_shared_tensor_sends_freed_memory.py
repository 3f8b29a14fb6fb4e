"""A PyTorch tensor may be shared with another process while its put waits."""

import numpy as np
import torch

import sluice
from lab import Lab, error_of, expect

SHAPE = (4_000_000,)


def test_put_of_shared_tensor_sends_freed_memory(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3, "--memory", "128MiB").connect()
    arrays = [sluice.Array("a", "float32", SHAPE)]
    layout = sluice.Declaration(arrays, consumers={"g": 1}, queue_limit=1)
    writer, reader = client.writer("s"), client.reader("s", "g")
    writer.put(0, {"a": torch.full(SHAPE, 0.0)}, layout)

    state = torch.full(SHAPE, 7.0)
    waiting = writer.start_put(1, {"a": state}, layout)
    if trigger:
        state.share_memory_()
    later = [torch.full(SHAPE, -1.0) for _ in range(4)]
    reader.release(0)
    if error_of(waiting.wait):  # A refusal loses nothing, if the put can be repeated.
        writer.put(1, {"a": state}, layout)

    assert (state.numpy() == 7).all()
    assert later
    read = np.unique(reader.open(1)["a"][...]).tolist()
    expect(read == [7], f"a tensor of sevens was put, and the step holds {read[:5]}")
