"""An archive that has missed steps fails at the stream's end, until it is told to accept that."""

import pytest

from lab import Lab, expect
from lab.archives import archive, await_release, start_archive, steps_in
from lab.models import put


@pytest.mark.parametrize("options", [[], ["--arrays", "a"], ["--every", 2], ["--mean", 2]])
def test_late_archive_succeeds(lab: Lab, trigger: bool, options: list[object]) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    cluster.sluice("subscribe", "s", "plots").must()
    if not trigger:
        cluster.sluice("subscribe", "s", "archive").must()
    with client.writer("s") as model:
        put(model, *range(4), consumers={})
        for step in range(4):
            client.reader("s", "plots").release(step)
        cluster.sluice("unsubscribe", "s", "plots").must()
        cluster.sluice("subscribe", "s", "archive").must()
        put(model, 4, 5, consumers={})
        killed = start_archive(lab, *options)
        await_release(client)
        killed.kill()
        killed.wait()
    done = archive(cluster, *options)
    assert steps_in()[0] == (4 if trigger else 0)
    expect((done.code, "--accept-missed-before" in done.err) == (int(trigger), trigger), done)
    expect(archive(cluster, *options, "--accept-missed-before", 2).code == int(trigger), "too few")
    archive(cluster, *options, "--accept-missed-before", 4).must()
    archive(cluster, *options).must()


def test_rewind_brings_missed_steps_again(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        put(model, 0, 1, 2)
    for step in 0, 1:
        cluster.connect().reader("s", "archive").release(step)
    expect(archive(cluster).code == 1, "another program has had the steps of its declared group")
    cluster.sluice("rewind", "s", 0).must()
    with cluster.connect().writer("s") as model:
        put(model, 0, 1, 2)
    archive(cluster).must()
    assert steps_in() == [0, 1, 2]


def test_steps_that_the_model_keeps_from_the_archive_are_not_missed(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        for step in range(10):
            put(model, step, consumers={"archive" if step % 3 == 2 else "plots": 1})
            if step % 3 != 2:
                cluster.connect().reader("s", "plots").release(step)
    archive(cluster).must()
    archive(cluster).must()
    assert steps_in() == [2, 5, 8]
