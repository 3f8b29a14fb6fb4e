"""An export exits with 0, and names nothing, beside an unfinished step that has only shared values.

A model puts its time, which is a shared array, before its fields, and dies in between. The put was
acknowledged, and `sluice down` refuses because of that step, advising `sluice export`.

Right: the export exits with 3 and names step 1, as it does if the time is not declared shared. Got:
it exits with 0, so `sluice export && sluice down --discard` takes a model that died within a step
for one that stopped between two. 0.5.0 does the same.

Cause: ImageOf in src/node/gateway/images.cpp sets `has_puts` from the step's `puts` and seals, and
a shared value is neither. Discarded in src/archive/restore.cpp reads the same flag.

Rule: one function says whether a step has an acknowledged put, for `down`, export and restore
alike.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug

INCOMPLETE = 3


@open_bug("export_overlooks_step_of_shared_values")
def test_export_overlooks_step_of_shared_values(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    arrays = [sluice.Array("time", "float64", shared=trigger), sluice.Array("sst", "float32", 4)]
    layout = sluice.Declaration(arrays, consumers={"g": 1})
    writer = cluster.connect().writer("s")
    writer.put(0, {"time": np.float64(0), "sst": np.ones(4, "float32")}, layout)
    writer.put(1, {"time": np.float64(1)}, layout, seal=False)
    assert "step 1 of 's'" in cluster.sluice("down", "--dir", cluster.folder).err

    export = cluster.sluice("export", "--to", "saved")
    expect(export.code == INCOMPLETE and "step 1" in export.err, export)
