"""No row stands that has an aborted step, or has lost steps with their sums.

$SLUICE_ARCHIVE_SEED draws other runs.
"""

import os
import random
from pathlib import Path

import numpy as np
import pytest
from following import Archiver, Model, reducing

import sluice
from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put

SEED = int(os.environ.get("SLUICE_ARCHIVE_SEED", "0"))
PERIOD = 4


def test_rewind_without_restart_point_shortens_mean(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)

    def run_job(first: int, end: int) -> list[float]:
        cluster.sluice("rewind", "s", first).must()
        with cluster.connect().writer("s") as model:
            put(model, *range(first, end))
        archive(cluster, "--mean", 4, "--restart-points", 0).must()
        return [*opened().a.fillna(-1).values[:, 0]]

    assert run_job(0, 8) == [1.5, 5.5]
    expect(run_job(6, 12) == [1.5, -1, 9.5], opened().a.values)
    (aside,) = Path("out/.sluice/rewound").glob("6-7-*")
    assert opened(aside).a.values[:, 0].tolist() == [6.5]
    assert run_job(4, 12) == [1.5, 5.5, 9.5]


def test_masked_integers_read_as_missing(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    arrays = [sluice.Array("a", "int32"), sluice.Array("b", "bool")]
    layout = sluice.Declaration(arrays, consumers={"archive": 1, "plots": 1})
    with cluster.connect().writer("s") as model:
        for step in range(6):
            model.put(step, {"a": np.int32(step), "b": np.True_}, layout)
    archive(cluster, "--max", 2).must()
    cluster.sluice("abort", "s", 2).must()
    archive(cluster, "--max", 2).must()
    store = opened().fillna(-1)
    expect((store.a_max.values.tolist(), [*store.b_max.values]) == ([1, -1, 5], [1, -1, 1]), store)


@pytest.mark.parametrize("seed", range(3 * SEED, 3 * SEED + 3))
def test_drawn_aborts_and_rewinds_leave_only_right_rows(lab: Lab, seed: int) -> None:
    """There are no restart points, so only a rewind to a period's start or end is exact."""
    draw = random.Random(seed)
    cluster = lab.up("--nodes", 3)
    model = Model(cluster, consumers={"archive": 1, "slow": 1})
    archiver = Archiver(lab, *reducing(PERIOD), "--restart-points", 0, parts=2)
    aborted: set[int] = set()
    unsummed: set[int] = set()
    end = 0
    for _ in range(10):
        steps = range(end, end + draw.randint(2, 9))
        model.put(*steps)
        end = steps.stop
        if draw.random() < 0.5:
            archiver.revive(draw.randrange(2))
        model.await_release("archive")
        if draw.random() < 0.5:
            step = draw.randrange(end)
            cluster.sluice("abort", "s", step, "--attempt", model.attempt).must()
            aborted.add(step)
        elif (first := draw.randrange(max(2, end - 6), end + 1)) < end:
            model.restart(end := first)
            aborted = {step for step in aborted if step < first}
            unsummed = {step for step in unsummed if step < first}
            unsummed |= set(range(first - first % PERIOD, first))
    model.put(*range(end, end + PERIOD))
    model.writer.close()
    archiver.finish()

    periods = [[step for step in each if step not in unsummed] for each in model.periods(PERIOD)]
    wrong = {step // PERIOD for step in aborted | unsummed}
    model.check_periods(periods, masked=sorted(wrong))
    kept = {
        int(step)
        for each in Path("out/.sluice/rewound").glob("[0-9]*")
        for step in opened(each).step
    }
    assert {periods[row][0] for row in wrong} <= kept
