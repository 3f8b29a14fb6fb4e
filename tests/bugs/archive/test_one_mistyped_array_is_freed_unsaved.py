"""No step is freed while a name in `--arrays` has matched no array."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import opened


def test_one_mistyped_array_is_freed_unsaved(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    layout = sluice.Declaration([sluice.Array(name, "float64", 4) for name in ("sst", "salt")])
    with cluster.connect().writer("s") as model:
        for step in range(4):
            model.put(step, {"sst": np.ones(4), "salt": np.ones(4)}, layout)

    done = cluster.sluice(
        "archive",
        "s",
        "--to",
        "out",
        "--threads",
        2,
        "--arrays",
        "sst,Salt" if trigger else "sst,salt",
    )
    is_kept = trigger and done.code != 0 and cluster.steps() == [0, 1, 2, 3]
    expect(
        is_kept or "salt" in opened("out"),
        f"the steps are freed, and their salt is not saved: {done}",
    )
