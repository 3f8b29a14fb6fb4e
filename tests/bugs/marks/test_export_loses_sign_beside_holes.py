"""An export shows an array with `_Unsigned = "false"` as other numbers if it has holes: -1 reads as
255.

Cause: the export's `Storage` (src/archive/storage.cpp) widens uint8 to uint16 to mark the holes,
and does not extend the sign. Only the archive's `IsMarkedAtOnce` (series/intake.cpp) avoids that.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import opened


@open_bug("export_loses_sign_beside_holes")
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
