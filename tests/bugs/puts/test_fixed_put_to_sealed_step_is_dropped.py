"""A put of a fixed array to a step that its rank has sealed is compared, or owed. It is never just
dropped.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect

MASK = np.arange(4.0)


def layout(fixed: bool) -> sluice.Declaration:
    mask = sluice.Array("mask", "float64", 4, fill=-1, fixed=fixed)
    return sluice.Declaration([sluice.Array("t", "float64", 4), mask], consumers={"g": 1})


def test_fixed_put_to_sealed_step_is_dropped(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    with client.writer("s") as writer:
        writer.put(0, {"t": np.ones(4)}, layout(trigger))  # It seals, as a put does by default.
        error = error_of(lambda: writer.put(0, {"mask": MASK}, layout(trigger), seal=False))
    got = client.reader("s", "g").next()["mask"][:]
    expect(error or (got == MASK).all(), f"{MASK} was acknowledged, and a reader gets {got}")


def test_restarted_rank_puts_another_mask(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    writer = client.writer("s", run="model")
    writer.put(0, {"mask": MASK}, layout(trigger), seal=False)
    for step in 0, 1:
        writer.put(step, {"t": np.ones(4)}, layout(trigger))
    writer.detach()
    with client.writer("s", run="model") as writer:
        error = error_of(lambda: writer.put(1, {"mask": 9 + MASK}, layout(trigger), seal=False))
    got = client.reader("s", "g").open(1)["mask"][:]
    expect(error, f"{9 + MASK} was acknowledged, and a reader gets {got}")
