"""Many adds that each bring the same shared coordinate are saved promptly."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

NAMES = [f"tracer{number}" for number in range(1000)]


def test_adds_with_shared_coordinates_crawl(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array(name, "float32", 4) for name in NAMES]
    arrays.append(sluice.Array("lat", "float64", 720, shared=True))
    layout = sluice.Declaration(arrays, consumers={"g": 1})
    writer = client.writer("s")
    puts = [{name: np.ones(4, "float32"), "lat": np.arange(720.0)} for name in NAMES]

    def write() -> None:
        if trigger:
            draft = writer.begin(0, layout)
            for pieces in puts:
                draft.add(pieces)
            draft.seal(timeout=20)
            return
        for pieces in puts:
            writer.put(0, pieces, layout, seal=pieces is puts[-1], timeout=20)

    error = error_of(write)
    expect(error is None, f"the cluster is healthy and idle, and yet: {error}")
