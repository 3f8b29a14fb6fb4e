"""A step that lacks an integer array shows zeros for it, which xarray takes for data.

Trigger: an integer or `bool` array is in the archive's first step, but not in every step, such as
one that is written every few hours. The same array is masked if it misses the first step.
`NAME_min` and `NAME_max` of a period without it are 0 too.
Cause: `AddNewArrays` in src/archive/series/intake.cpp decides from the first step alone whether the
array gets a fill value.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archive, opened


@open_bug("absent_integers_are_archived_as_zeros")
def test_absent_integers_are_archived_as_zeros(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    having = 0 if trigger else 1
    with cluster.connect().writer("s") as writer:
        for step in range(2):
            fields = {"a": np.float64(step)} | ({"floes": np.int32(7)} if step == having else {})
            arrays = [sluice.Array(name, value.dtype) for name, value in fields.items()]
            writer.put(step, fields, sluice.Declaration(arrays, consumers={"archive": 1}))

    if archive(cluster).code != 0:
        expect(1 in cluster.steps(), "the step was refused, but released")
        return
    floes = opened().floes.values
    assert floes[having] == 7
    expect(np.isnan(floes[1 - having]), f"nobody put it in one step, but it reads as {floes}")
