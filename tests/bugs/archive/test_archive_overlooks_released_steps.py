"""An archive fails for each step that another program released, however long ago that was."""

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


@pytest.mark.parametrize("consumers", [{"archive": 1}, {}], ids=["declared", "subscribed"])
@pytest.mark.parametrize("other", ["release", "archive"])
def test_archive_overlooks_steps_released_while_it_is_down(
    lab: Lab, trigger: bool, consumers: dict[str, int], other: str
) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    if not consumers:
        cluster.sluice("subscribe", "s", "archive").must()
    without = sluice.Declaration([sluice.Array("b", "float64", 2)], consumers=consumers)
    with client.writer("s") as model:
        put(model, 0, consumers=consumers)
        model.put(1, {"b": np.zeros(2)}, without)
    archive(cluster, "--arrays", "a").must()
    with client.writer("s") as model:
        put(model, 2, consumers=consumers)
    if trigger and other == "release":
        client.reader("s", "archive").release(2)
    elif trigger:
        archive(cluster, "--take-over", to="elsewhere").must()
    with client.writer("s") as model:
        put(model, 3, consumers=consumers)
    done = archive(cluster, "--arrays", "a", "--take-over")
    assert steps_in() == ([0, 3] if trigger else [0, 2, 3]), done
    expect(done.code == int(trigger) and ("to step 2" in done.err) == trigger, done)


@pytest.mark.parametrize("since", ["restart", "many steps"])
def test_archive_overlooks_steps_released_long_ago(lab: Lab, trigger: bool, since: str) -> None:
    """The model may name the group in only some steps, so a gap in the rows shows nothing."""
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        put(model, 0)
    archive(cluster).must()
    client, end = cluster.connect(), 1100 if since == "many steps" else 3
    with client.writer("s") as model:
        put(model, 1, 2)
        if trigger:
            client.reader("s", "archive").release(1)
        client.reader("s", "archive").open(2).unpin()  # The group's progress shows nothing now.
        put(model, *range(3, end))
    if since == "restart":
        cluster.kill()
        cluster.up()
    done = archive(cluster)
    assert steps_in() == [step for step in range(end) if step != 1 or not trigger], done
    expect(done.code == int(trigger) and ("1 to step 1" in done.err) == trigger, done)


@pytest.mark.parametrize("by", ["--take-over", "--accept-missed-before=9"])
def test_archive_forgets_accepted_gap_that_no_row_follows(lab: Lab, by: str) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()

    def put_one(step: int, *, for_another: bool = False) -> None:
        with client.writer("s") as model:
            put(model, step)
        if for_another:
            client.reader("s", "archive").release(step)

    put_one(0)
    archive(cluster, to="first" if by == "--take-over" else "out").must()
    put_one(1, for_another=by != "--take-over")
    if by == "--take-over":
        archive(cluster, to="first").must()
    archive(cluster, by)
    put_one(2)
    done = archive(cluster)
    expect(done.code == 0 and steps_in()[-1] == 2, done)
    put_one(3, for_another=True)
    put_one(4)
    done = archive(cluster)
    expect(done.code == 1 and "from step 3 to step 3" in done.err, done)
