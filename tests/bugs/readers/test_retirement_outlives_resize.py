"""A rank is retired from a job of one size, and an old job takes nothing from its successor."""

import pytest

from lab import Lab, error_of, expect
from lab.models import put
from sluice.errors import ConflictError, RewoundError


@pytest.mark.parametrize("sizes", [[1], [3], [1, 2]], ids=str)
def test_retirement_outlives_resize(lab: Lab, sizes: list[int]) -> None:
    client = lab.up("--nodes", 3).connect()
    with client.writer("s") as model:
        put(model, 0, consumers={"g": 2})
        client.retire("s", "g", 0)
        for step, ranks in enumerate(sizes, 1):
            put(model, step, consumers={"g": ranks})
    for rank in reversed(range(sizes[-1])):
        seen = []
        for opened in client.reader("s", "g", rank, ranks=sizes[-1]):
            seen.append(opened.number)
            opened.release()
        expect(seen[-len(sizes) :] == [*range(1, len(sizes) + 1)], f"rank {rank} got {seen}")


def test_retirement_outlives_subscription_of_more_ranks(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    client.subscribe("s", "g", ranks=2)
    with client.writer("s") as model:
        put(model, 0, consumers={"g": 1})
        client.retire("s", "g", 0)
        client.unsubscribe("s", "g")
        put(model, 1, consumers={"g": 1})
    expect(cluster.steps() == [0, 1], cluster.steps())


def test_a_retirement_stands_in_its_own_size_and_for_a_whole_group(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    with client.writer("s") as model:
        put(model, 0, consumers={"g": 2, "gone": 2})
        client.retire("s", "g", 0)
        client.retire("s", "gone")
        put(model, 1, consumers={"g": 2, "gone": 3})
    for step in client.reader("s", "g", 1):
        step.release()
    expect(cluster.steps() == [], cluster.steps())


def test_old_rank_takes_news_of_rewind(lab: Lab) -> None:
    client = lab.up("--nodes", 3).connect()
    old = client.reader("s", "g", 0, ranks=2, timeout=0)
    model = client.writer("s")
    put(model, 0, consumers={"g": 2})
    old.next().release()
    put(model, 1, consumers={"g": 1})
    successor = client.reader("s", "g", 0, ranks=1)
    for _ in range(2):
        successor.next().release()
    client.rewind("s", 1)
    told = [error_of(old.next) for _ in range(2)]
    restarted = client.reader("s", "g", 0, ranks=1, timeout=0)
    expect(isinstance(error_of(restarted.next), RewoundError), f"only the old rank got {told}")
    expect(all(isinstance(error, ConflictError) for error in told), told)


def test_retirement_outlives_resize_of_returned_group(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    client.subscribe("s", "g", ranks=1)
    with client.writer("s") as model:
        put(model, 0, consumers={})
        client.reader("s", "g", ranks=1).next().release()
        client.unsubscribe("s", "g")
        put(model, 1, consumers={"g": 2})
        client.retire("s", "g", 0)
        put(model, 2, consumers={"g": 1})
    expect(2 in cluster.steps(), cluster.steps())
