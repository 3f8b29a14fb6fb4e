"""An archive, or a step, that comes late says what is short."""

import pytest

from lab import Lab, run
from lab.archives import archive, opened, steps_in
from lab.models import put


@pytest.mark.parametrize(
    ("command", "counts", "means"),
    [("sluice prune --from out", [4], [1.5]), ("rm -r out/.sluice/sums/*", [2, 2], [0.5, 2.5])],
)
def test_late_steps_complete_their_period_or_make_a_row(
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
    assert (store.step_count.values.tolist(), store.a.values[:, 0].tolist()) == (counts, means)


def test_archive_names_the_steps_behind_one_that_was_freed(lab: Lab) -> None:
    cluster = lab.up()
    with cluster.connect().writer("s") as model:
        put(model, *range(4), consumers={"g": 1})
    cluster.connect().reader("s", "g").open(2).release()
    said = archive(cluster, "--accept-missed-before", 4).must().text
    assert f"Missed {4 - len(steps_in())} step" in said
    assert cluster.steps() == [0, 1, 3]
