"""An export names an unfinished step that has only shared values."""

import numpy as np

import sluice
from lab import Lab, expect

INCOMPLETE = 3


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
