"""An archive fails for the steps that were meant for it and never came, and for no others."""

import signal

import numpy as np
import pytest

import sluice
from lab import PATIENCE, Lab, expect
from lab.archives import archive, await_release, start_archive, steps_in
from lab.models import put


@pytest.mark.parametrize("every", [1, 2])
@pytest.mark.parametrize("consumers", [{"archive": 1}, {}], ids=["declared", "subscribed"])
def test_restarted_archive_calls_steps_missed(
    lab: Lab, consumers: dict[str, int], every: int
) -> None:
    """It has itself released the steps that lack its array, and they have left no row."""
    cluster = lab.up("--nodes", 3)
    options = "--arrays", "a", "--every", every
    if not consumers:
        cluster.sluice("subscribe", "s", "archive").must()
    other = sluice.Declaration([sluice.Array("b", "float64", 2)], consumers=consumers)
    for first in 0, 6:
        with cluster.connect().writer("s") as model:
            put(model, first, consumers=consumers)
            for step in range(first + 1, first + 5):
                model.put(step, {"b": np.zeros(2)}, other)
        for _ in range(2):
            done = archive(cluster, *options)
            expect(done.code == 0 and "Missed" not in done.text, done)
    assert steps_in() == [0, 6]


@pytest.mark.parametrize("consumers", [{"archive": 1}, {}], ids=["declared", "subscribed"])
@pytest.mark.parametrize("options", [[], ["--every", 2], ["--arrays", "a"]], ids=str)
def test_archive_overlooks_steps_released_while_it_runs(
    lab: Lab, trigger: bool, options: list[object], consumers: dict[str, int]
) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    if not consumers:
        cluster.sluice("subscribe", "s", "archive").must()
    with client.writer("s") as model:
        put(model, 0, consumers=consumers)
        archiver = start_archive(lab, *options)
        await_release(client)
        archiver.send_signal(signal.SIGSTOP)
        put(model, *range(1, 7), consumers=consumers)
        if trigger:
            client.reader("s", "archive").release(4)
    archiver.send_signal(signal.SIGCONT)
    code = archiver.wait(PATIENCE)
    assert (4 in steps_in()) != trigger
    expect(code == int(trigger), f"it exited with {code}")


def test_rewind_makes_missed_steps_of_other_groups_steps(lab: Lab) -> None:
    """The group's progress then ends in a step that was never its own."""
    cluster = lab.up("--nodes", 3)

    def put_and_archive(*steps: int) -> None:
        with cluster.connect().writer("s") as model:
            for step in steps:
                put(model, step, consumers={"archive" if step % 3 == 2 else "plots": 1})
                if step % 3 != 2:
                    cluster.sluice("retire", "s", "--group", "plots").must()
        done = archive(cluster)
        expect(done.code == 0, done)

    put_and_archive(*range(6))
    cluster.sluice("rewind", "s", 5).must()
    put_and_archive()
    put_and_archive(5)
    assert steps_in() == [2, 5]


def test_archive_fails_for_declared_steps_of_its_retired_group(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        put(model, 0, 1)
    archive(cluster).must()
    with cluster.connect().writer("s") as model:
        put(model, 2, 3)
        cluster.sluice("retire", "s", "--group", "archive").must()
        put(model, 4, 5)
    done = archive(cluster)
    expect(done.code == 1 and "from step 2 to step" in done.err, done)
