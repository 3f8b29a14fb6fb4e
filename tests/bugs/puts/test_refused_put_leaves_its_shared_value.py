"""A put that is refused stores none of its shared values."""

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
