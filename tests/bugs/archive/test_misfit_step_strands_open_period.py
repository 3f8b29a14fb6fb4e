"""After a step that does not fit, the old folder shows its open period."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, opened


def test_misfit_step_strands_open_period(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    change_at = 7 if trigger else 8
    with cluster.connect().writer("s") as writer:
        for step in range(12):
            array = sluice.Array("a", "float64", units="K" if step < change_at else "degC")
            layout = sluice.Declaration([array], consumers={"archive": 1})
            writer.put(step, {"a": np.float64(step)}, layout)
    assert archive(cluster, "--mean", 4, to="old").code == 1
    archive(cluster, "--mean", 4, to="new").must()
    assert cluster.steps() == []

    counts = [opened(folder).step_count.values.tolist() for folder in ("old", "new")]
    expect(sum(map(sum, counts)) == 12, f"12 steps are released, but the rows have {counts}")
