"""After a step that does not fit, the released steps of the open period appear in neither the old
folder nor the new one.

Trigger: an array changes its units or shape in the middle of a period, as units of "hours since"
the restart do. The archive exits with 1 and says to go on in another folder, where it ends with 0.
The period's earlier steps are released, but the old folder shows no row for them, and nothing says
that its sums are hidden there. With monthly means that is up to a month. The same holds for the
last period of a model that dies and never comes back, once its cluster is gone.
Cause: `LeadingPart` in src/archive/series/follow.cpp (Meet) calls EndPeriod only at the end of the
stream, and not when the folder is at its end.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archive, opened


@open_bug("misfit_step_strands_open_period")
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
