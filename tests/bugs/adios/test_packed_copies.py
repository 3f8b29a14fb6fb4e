"""Blocks that are large enough for the engine to keep them packed until EndStep."""

import numpy as np
import pytest

from lab import Lab, Network
from lab.adios import adios, throws

LENGTH = 100_003


def test_packed_blocks_keep_their_values_extremes_and_precision(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SLUICE_PACKING", "on")
    client = lab.up().connect()
    halves = (
        f"@0 ramp a {2 * LENGTH} 0 {LENGTH} 0; @1 ramp a {2 * LENGTH} {LENGTH} {LENGTH} {LENGTH}"
    )
    puts = f"{halves}; ramp narrow {LENGTH} 0 {LENGTH} 0.25"
    assert adios(f"write s; begin; {puts}; end; close", ranks=2, Float32="narrow") == []
    step = client.observer("s").next()
    assert np.array_equal(step["a"].read(), np.arange(2 * LENGTH))
    assert step["narrow"].read().tobytes() == (np.arange(LENGTH) + 0.25).astype("f4").tobytes()
    assert adios("read s; begin; extremes a; end; close") == ["0", str(2 * LENGTH - 1)]

    differing = f"@0 ramp a {LENGTH} 0 {LENGTH} 0; @1 ramp a {LENGTH} 0 {LENGTH} 1"
    assert throws(adios(f"write t; begin; {differing}; end", ranks=2), "different values")


def held_of_100_mb(earlier_calls: str = "") -> int:
    puts = "; ".join(f"ramp a{number} 250000 0 250000 0" for number in range(50))
    said = adios(f"write s; {earlier_calls}; begin; resident; {puts}; resident")
    return int(said[1]) - int(said[0])


def test_a_rank_holds_less_than_its_step(lab: Lab) -> None:
    lab.nodes(3, network=Network()).start_all()
    assert held_of_100_mb() < 50e6


def test_nothing_is_packed_for_nodes_on_the_same_host(lab: Lab) -> None:
    lab.up()
    assert held_of_100_mb() > 90e6


def test_nothing_is_packed_after_a_step_that_went_raw(lab: Lab) -> None:
    lab.nodes(3, network=Network()).start_all()
    assert held_of_100_mb("begin; fill small 9 0 9 1; end") > 90e6
