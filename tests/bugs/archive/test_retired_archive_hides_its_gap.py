"""An archive names the steps that it missed while its group was retired."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import opened


def test_retired_archive_hides_its_gap(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    archive = ("archive", "s", "--to", "out", "--threads", 2)

    def put(*steps: int) -> None:
        with cluster.connect().writer("s") as model:
            for step in steps:
                model.put(
                    step, {"a": np.ones(2)}, sluice.Declaration([sluice.Array("a", "float64", 2)])
                )

    put(0, 1)
    cluster.sluice(*archive).must()
    put(2, 3)
    if trigger:
        cluster.sluice("retire", "s", "--group", "archive").must()
    between = cluster.sluice(*archive)
    put(4, 5)
    done = cluster.sluice(*archive)

    rows = opened("out").step.values.tolist()
    is_told = trigger and any(
        each.code != 0 or each.err or "step 2" in each.text for each in (between, done)
    )
    expect(is_told or rows == list(range(6)), f"the store has the steps {rows}, after {done}")
