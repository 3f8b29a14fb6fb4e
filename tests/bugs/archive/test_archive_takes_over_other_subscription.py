"""An archive whose `--group` names another program's subscription changes its terms, and frees the
steps that it was due.

Trigger: `sluice archive --group maps`, where `maps` is an analysis of four ranks that is down or
behind. The group becomes one rank, and the archive releases every step for it, with no warning and
exit code 0. With `--arrays` or `--mean`, the data are gone.
Cause: src/archive/series/feed.cpp (Feed::Join) subscribes with its own terms, which replace
whatever the group had.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug("archive_takes_over_other_subscription")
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
