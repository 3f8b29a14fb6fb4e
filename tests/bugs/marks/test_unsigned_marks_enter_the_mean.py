"""An `_Unsigned` array's missing values stay out of its means."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, opened


def test_unsigned_marks_enter_the_mean(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cover = sluice.Array("cover", "int8", 3, attrs={"_Unsigned": "true", "_FillValue": np.int8(-1)})
    layout = sluice.Declaration([cover], consumers={"archive": 1})
    length = 2 if trigger else 3  # Nobody puts the last element.
    with cluster.connect().writer("s") as writer:
        for step, row in enumerate([[10, 10, 10], [20, -1, 20]]):
            writer.put(step, [sluice.Piece("cover", np.array(row[:length], np.int8), (0,))], layout)

    if archive(cluster, "--mean", 2).code != 0:
        expect(cluster.steps() == [0, 1], "the steps were refused, but released")
        return
    mean = opened().cover.values[0]
    assert mean[0] == 15
    expect(np.isnan(mean[1]), f"the mean of 10 and a missing value is {mean[1]}")
