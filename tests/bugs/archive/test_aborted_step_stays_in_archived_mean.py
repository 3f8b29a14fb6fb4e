"""A step that is aborted after the archive has read it stays in its mean, unmarked.

Trigger: an operator aborts a step whose values are bad, while other groups still hold it. The
archive is usually the quickest reader, so the bad values stay in the day's mean, and `step_count`
says that the day is whole. Whether they do depends on timing.
Cause: an abort is no news for groups that have released the step, and src/archive/series/feed.cpp
never asks for aborted steps.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import opened


@open_bug("aborted_step_stays_in_archived_mean")
def test_aborted_step_stays_in_archived_mean(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    layout = sluice.Declaration(
        [sluice.Array("a", "float64", 2)], consumers={"archive": 1, "maps": 1}
    )
    archive = ("archive", "s", "--to", "out", "--threads", 2, "--mean", 4)

    def put(values: dict[int, float]) -> None:
        with cluster.connect().writer("s") as model:
            for step, value in values.items():
                model.put(step, {"a": np.full(2, value)}, layout)

    put({0: 1.0, 1: 1e9})
    if trigger:
        cluster.sluice(*archive).must()
    aborted = cluster.sluice("abort", "s", 1)
    put({2: 1.0, 3: 1.0})
    done = cluster.sluice(*archive)

    is_told = trigger and (
        "archive" in aborted.err + aborted.text or "abort" in done.err + done.text
    )
    mean = float(opened("out")["a"][0, 0])
    expect(
        is_told or not mean > 1,
        f"the mean of the steps that were not aborted is 1, and the store says {mean}",
    )
