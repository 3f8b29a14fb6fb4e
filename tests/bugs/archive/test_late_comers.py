"""An archive, or a step, that comes late says what is short."""

from pathlib import Path

import numpy as np
import pytest

from lab import Lab, run
from lab.archives import archive, opened, steps_in
from lab.models import put


@pytest.mark.parametrize(
    ("command", "counts", "means"),
    [("sluice prune --from out", [4], [1.5]), ("rm -r out/.sluice/sums/*", [0], [np.nan])],
)
def test_late_steps_complete_their_period_or_mask_it(
    lab: Lab, command: str, counts: list[int], means: list[float]
) -> None:
    cluster = lab.up()
    for first in 0, 2:
        with cluster.connect().writer("s") as model:
            put(model, first, first + 1)
        archive(cluster, "--mean", 4).must()
        if first == 0:
            run("bash", "-c", command).must()
    store = opened()
    assert store.step_count.values.tolist() == counts
    np.testing.assert_array_equal(store.a.values[:, 0], means)
    short = [opened(each).a.values[0, 0] for each in Path().glob("out/.sluice/rewound/0-1-*")]
    assert short == ([0.5] if counts == [0] else [])


def test_archive_names_the_steps_behind_one_that_was_freed(lab: Lab) -> None:
    cluster = lab.up()
    with cluster.connect().writer("s") as model:
        put(model, *range(4), consumers={"g": 1})
    cluster.connect().reader("s", "g").open(2).release()
    said = archive(cluster, "--accept-missed-before", 4).must().text
    assert f"Missed {4 - len(steps_in())} step" in said
    assert cluster.steps() == [0, 1, 3]
