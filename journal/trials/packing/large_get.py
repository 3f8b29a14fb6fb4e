"""The reader's CPU time for 1 GB of noise that was one put, and that was 25."""

import statistics
import time

import numpy as np

import sluice

field = np.random.default_rng(0).integers(0, 2**32, (125, 2000, 1016), "uint32")
got, client, steps = np.ones_like(field), sluice.connect(), {}
layout = sluice.Declaration([sluice.Array("a", "uint32", field.shape)], consumers={"check": 1})
for puts in 1, 25:
    with client.writer(f"in{puts}") as writer:
        for first in range(0, 125, 125 // puts):
            end = first + 125 // puts
            writer.put(0, {"a": field[first:end]}, layout, start=(first, 0, 0), seal=end == 125)
    steps[puts] = client.reader(f"in{puts}", "check", 0).next(), []
for _ in range(5):
    for step, took in steps.values():
        got.fill(0)
        before = time.process_time()
        step.read_into([sluice.Piece("a", got, (0, 0, 0))])
        took.append(time.process_time() - before)
        assert np.array_equal(got, field)
print(
    "; ".join(
        f"{puts} puts: {statistics.median(took):.3f} core-s" for puts, (_, took) in steps.items()
    )
)
