"""Blocks that are large enough for the engine to keep them packed until EndStep."""

import numpy as np

from lab import Lab
from lab.adios import adios, throws

LENGTH = 100_003


def test_packed_blocks_keep_their_values_extremes_and_precision(lab: Lab) -> None:
    client = lab.up().connect()
    halves = f"@0 ramp a {2 * LENGTH} 0 {LENGTH} 0; @1 ramp a {2 * LENGTH} {LENGTH} {LENGTH} {LENGTH}"
    puts = f"{halves}; ramp narrow {LENGTH} 0 {LENGTH} 0.25"
    assert adios(f"write s; begin; {puts}; end; close", ranks=2, Float32="narrow") == []
    step = client.observer("s").next()
    assert np.array_equal(step["a"].read(), np.arange(2 * LENGTH))
    assert step["narrow"].read().tobytes() == (np.arange(LENGTH) + 0.25).astype("f4").tobytes()
    assert adios("read s; begin; extremes a; end; close") == ["0", str(2 * LENGTH - 1)]

    differing = f"@0 ramp a {LENGTH} 0 {LENGTH} 0; @1 ramp a {LENGTH} 0 {LENGTH} 1"
    assert throws(adios(f"write t; begin; {differing}; end", ranks=2), "different values")


def test_a_rank_holds_less_than_its_step(lab: Lab) -> None:
    lab.up()
    puts = "; ".join(f"ramp a{number} 250000 0 250000 0" for number in range(50))  # 100 MB
    before, after = map(int, adios(f"write s; begin; resident; {puts}; resident")[:2])
    assert after - before < 50e6
