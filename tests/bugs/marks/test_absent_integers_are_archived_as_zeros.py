"""An integer array reads as missing in the steps that lack it."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, opened


def test_absent_integers_are_archived_as_zeros(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    having = 0 if trigger else 1
    with cluster.connect().writer("s") as writer:
        for step in range(2):
            fields = {"a": np.float64(step)} | ({"floes": np.int32(7)} if step == having else {})
            arrays = [sluice.Array(name, value.dtype) for name, value in fields.items()]
            writer.put(step, fields, sluice.Declaration(arrays, consumers={"archive": 1}))

    archive(cluster).must()
    floes = opened().floes.values
    assert floes[having] == 7
    expect(np.isnan(floes[1 - having]), f"nobody put it in one step, but it reads as {floes}")
