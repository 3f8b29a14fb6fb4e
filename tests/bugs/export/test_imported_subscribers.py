"""An import owes each subscriber the steps, and the word of skips, that its first cluster did."""

import numpy as np

from lab import Lab, expect
from lab.cluster import Cluster
from sluice import Array, Client, Declaration


def put(client: Client, *steps: int) -> None:
    with client.writer("s") as writer:
        for step in steps:
            writer.put(step, {"a": np.uint8(step)}, Declaration([Array("a", "u1")]))


def read_all(client: Client, group: str, rank: int = 0) -> tuple[list[int], list[int]]:
    """The steps that the rank gets, and those that it is told were skipped."""
    reader = client.reader("s", group, rank)
    read: list[int] = []
    skipped: list[range] = []
    for step in reader:
        read.append(step.number)
        skipped += step.skipped
        step.release()
    return read, [number for each in [*skipped, *reader.skipped()] for number in each]


def move(lab: Lab, first: Cluster, second: Cluster) -> None:
    first.sluice("export", "--to", lab.folder / "saved").must()
    second.sluice("import", "--from", lab.folder / "saved").must()


def test_group_that_subscribed_before_the_import_gets_its_backlog(lab: Lab) -> None:
    first, second = lab.up(), lab.up(name="second")
    with first.connect() as old, second.connect() as new:
        old.subscribe("s", "quick")
        old.subscribe("s", "slow")
        put(old, 0, 1, 2)
        assert read_all(old, "quick") == ([0, 1, 2], [])
        put(new, 3)
        new.subscribe("s", "slow", from_oldest=True)
        move(lab, first, second)
        new.close_stream("s")
        got = read_all(new, "slow")
        expect(got == ([0, 1, 2, 3], []), got)


def test_import_skips_opened_step(lab: Lab) -> None:
    first, second = lab.up(), lab.up(name="second")
    with first.connect() as old, second.connect() as new:
        old.subscribe("s", "monitor", max_lag=1)
        put(old, 0)
        old.reader("s", "monitor").next().unpin()
        put(old, 1)
        move(lab, first, second)
        assert read_all(old, "monitor") == ([0, 1], [])
        got = read_all(new, "monitor")
        expect(got == ([0, 1], []), got)


def test_import_leaves_skip_untold(lab: Lab) -> None:
    first, second = lab.up(), lab.up(name="second")
    with first.connect() as old, second.connect() as new:
        old.subscribe("s", "monitor", ranks=2, max_lag=1)
        put(old, 1)
        old.reader("s", "monitor").next().release()
        put(old, 0, 2)
        move(lab, first, second)
        assert read_all(old, "monitor") == ([2], [0])
        got = read_all(new, "monitor")
        expect(got == ([2], [0]), got)


def test_import_keeps_the_deliveries_to_workers(lab: Lab) -> None:
    first, second = lab.up(), lab.up(name="second")
    with first.connect() as old, second.connect() as new:
        put(old, 0, 1, 2, 3)
        old.worker("s", "pool").next().unpin()
        held = [old.worker("s", "pool").next() for _ in range(3)]
        held[1].release()
        move(lab, first, second)
        got = []
        for step in new.worker("s", "pool"):
            got.append((step.number, step.delivery))
            step.release()
        expect(got == [(0, 3), (2, 2), (3, 1)], got)
