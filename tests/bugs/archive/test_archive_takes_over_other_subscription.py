"""An archive refuses a group that is another program's subscription."""

import numpy as np

import sluice
from lab import Lab, expect


def test_archive_takes_over_other_subscription(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    client.subscribe("s", "maps", ranks=4)
    with client.writer("s") as model:
        for step in range(4):
            model.put(
                step,
                {"a": np.full(4, float(step))},
                sluice.Declaration([sluice.Array("a", "float64", 4)]),
            )

    done = cluster.sluice(
        "archive",
        "s",
        "--to",
        "out",
        "--mean",
        4,
        "--threads",
        2,
        *(["--group", "maps"] if trigger else []),
    )
    assert trigger or done.code == 0

    left = cluster.steps()
    expect(
        left == [0, 1, 2, 3],
        f"none of four ranks has read a step, yet only {left} are left after {done}",
    )
