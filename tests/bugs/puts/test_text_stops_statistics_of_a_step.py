"""The statistics of a whole step pass over its texts."""

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_text_stops_statistics_of_a_step(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    kind = "text" if trigger else "complex128"
    values = np.array("abc") if trigger else np.ones(3, complex)
    arrays = [sluice.Array("a", "float64", 3), sluice.Array("other", kind, 3)]
    with client.writer("s") as writer:
        declaration = sluice.Declaration(arrays, consumers={"g": 1})
        writer.put(0, {"a": np.ones(3), "other": values}, declaration)
    error = error_of(client.reader("s", "g").next().statistics)
    expect(error is None, f"it gives {error!r}")
