"""A PyTorch tensor that is handed to another process while its put waits is sent from freed memory,
and readers get another tensor's values.

Trigger: `start_put` of a tensor, and then anything that shares it: `queue.put(tensor)` of
multiprocessing, a DataLoader's worker that yields it, `model.share_memory()`. None of those changes
a value, so the caller keeps the rule to leave it unchanged. The put succeeds. It need not wait for
room: in a plain loop of `start_put` and `queue.put`, 8 of 20 puts of 120 kB failed with `conflict`
("bytes changed"), and with 4, 16 and 48 MB the process died of SIGSEGV.
Cause: bindings/python/sluice/_tensors.py (_pin) holds the storage through a NumPy view. That stops
a resize, but sharing swaps new memory into the same storage and frees the old. See
THPStorage_shareFd in its torch/csrc/StorageSharing.cpp.
"""

import numpy as np
import torch

import sluice
from lab import Lab, error_of, expect, open_bug

SHAPE = (4_000_000,)


@open_bug("put_of_shared_tensor_sends_freed_memory")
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
