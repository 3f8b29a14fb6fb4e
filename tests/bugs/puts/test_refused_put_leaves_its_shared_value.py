"""A put with a fixed array and a shared one is refused for good, yet its shared value is stored.

Cause: `Writing::RepeatApart` in src/client/writing/fixed_repeats.cpp sends the put's other parts by
themselves, with `only_repeats`. That only withholds the bytes of boxes. Shared values travel in the
commit, so the ledger adds them.

Rule: the ledger, not the lack of bytes, must enforce that a commit only repeats.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_refused_put_leaves_its_shared_value(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [
        sluice.Array("depth", "float64", 4, fixed=trigger),
        sluice.Array("time", "float64", fill=-1, shared=True),
    ]
    layout = sluice.Declaration(arrays, participants=2, consumers={"g": 1})
    first, second = (client.writer("s", rank, run="model") for rank in range(2))
    first.put(0, {"depth": np.ones(4)}, layout)
    pieces = {"depth": np.ones(4), "time": np.array(5.0)}
    error = error_of(lambda: second.put(0, pieces, layout, seal=False))
    assert isinstance(error, sluice.errors.OverlapError)
    second.put(0, [], layout)
    time = client.reader("s", "g").next()["time"][...]
    expect(time == -1, f"the only put of the time was refused, and a reader gets {time}")
