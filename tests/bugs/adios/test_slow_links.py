"""ADIOS2 programs whose cluster is healthy, but slow to reach."""

import numpy as np

import sluice
from lab import MIB, Lab, expect, run
from lab.adios import adios
from lab.steps import noise


def test_adios_slow_transfer_throws(lab: Lab) -> None:
    """`OpenTimeoutSecs` limits the wait for a cluster that is away, and not a transfer."""
    cluster, field = lab.up("--memory", "128MiB"), np.frombuffer(noise(16 * MIB))
    array = sluice.Array("x", "float64", field.shape)
    with cluster.connect().writer("s") as writer:
        for step in range(2):
            writer.put(step, {"x": field}, sluice.Declaration([array], consumers={"adios2": 1}))
    # A get of the array now takes over 3 s.
    limit = ["rate", "40mbit", "burst", "256k", "latency", "20ms"]
    run("tc", "qdisc", "add", "dev", "lo", "root", "tbf", *limit).must()
    calls = "read s; begin; get-later x; end; close"
    assert adios(calls) == []
    said = adios(calls, OpenTimeoutSecs=1)
    assert cluster.status()["protected"]
    expect(said == [], said)
