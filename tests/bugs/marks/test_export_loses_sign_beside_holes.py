"""An array with `_Unsigned = "false"` keeps its sign in an export, also if it has holes."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import opened


def test_export_loses_sign_beside_holes(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    array = sluice.Array("a", "uint8", 3 if trigger else 2, attrs={"_Unsigned": "false"})
    with cluster.connect().writer("s") as model:
        model.put(
            0,
            {"a": np.array([-1, 5], np.int8).view("uint8")},
            sluice.Declaration([array], consumers={"g": 1}),
        )
    cluster.sluice("export", "--to", "saved").must()
    got = opened("saved/s/0", consolidated=False).a.values[:2].tolist()
    expect(got == [-1, 5], f"-1 and 5 read as {got}")
