"""A buffered put that is refused leaves none of its fixed pieces in later steps."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [sluice.Array("depth", "float64", 4, fill=-1, fixed=True), sluice.Array("t", "float64", 100)],
    consumers={"g": 1},
    expected_bytes=400,
)


def test_refused_buffered_put_leaves_its_grid(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    model = client.writer("s")
    model.put(0, [], LAYOUT, seal=False)
    pieces = {"depth": np.full(4, 7.0), "t": np.ones(100)}
    assert error_of(model.start_put(0, pieces, buffer=10_000 if trigger else None).wait)
    model.put(0, {"t": np.ones(10)}, LAYOUT)
    depth = client.reader("s", "g").next()["depth"][:]
    expect((depth == -1).all(), f"the only put of the depth was refused, and readers get {depth}")
