"""A store or an export of 0.5.0 opens in the middle of a group's change to four ranks.

Each new rank gets the backlog, unless it has released that as a rank of four.
"""

from collections.abc import Callable

import pytest

from lab import Cluster, Lab, declaration, error_of, expect, filled, program_of
from sluice.errors import ConflictError


def put(cluster: Cluster, number: int, ranks: int) -> None:
    with cluster.connect().writer("s") as model:
        model.put(number, filled(4), declaration(4, consumers={"g": ranks}))


def read_one(cluster: Cluster, rank: int) -> None:
    cluster.connect().reader("s", "g", rank).next().release()


def grown(cluster: Cluster) -> None:
    put(cluster, 0, 2)
    read_one(cluster, 1)
    put(cluster, 1, 4)


def restarted(cluster: Cluster) -> None:
    grown(cluster)
    read_one(cluster, 1)


def released_by_both_jobs(cluster: Cluster) -> None:
    put(cluster, 0, 2)
    old = [cluster.connect().reader("s", "g", rank).next() for rank in range(2)]
    put(cluster, 1, 4)
    for step in old:
        step.release()
    for rank in (2, 3):
        read_one(cluster, rank)


def shrunk(cluster: Cluster) -> None:
    put(cluster, 0, 6)
    read_one(cluster, 1)
    put(cluster, 1, 4)
    read_one(cluster, 0)


def unchanged(cluster: Cluster) -> None:
    put(cluster, 0, 4)
    read_one(cluster, 1)
    put(cluster, 1, 4)


@pytest.mark.parametrize("way", ["store", "export"])
@pytest.mark.parametrize(
    ("history", "done"),
    [
        (grown, []),
        (restarted, [1]),
        (released_by_both_jobs, [2, 3]),
        (shrunk, []),
        (unchanged, [1]),
    ],
)
def test_upgrade_in_a_change_of_size(
    lab: Lab, history: Callable[[Cluster], None], done: list[int], way: str
) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.5.0"))
    cluster.call(history)
    if way == "store":
        cluster.upgrade()
    else:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up(name="job-2")
        cluster.sluice("import", "--from", "saved").must()
    client = cluster.connect()
    refusal = error_of(lambda: client.reader("s", "g", 0).next().unpin())
    expect(
        refusal is None if history is unchanged else isinstance(refusal, ConflictError),
        f"a reader of no size gets {refusal!r}",
    )
    for rank in range(4):
        seen = []
        for step in client.reader("s", "g", rank, ranks=4):
            seen.append(step.number)
            step.release()
        expect(seen == ([1] if rank in done else [0, 1]), f"rank {rank} gets the steps {seen}")
    expect(cluster.steps() == [], cluster.steps())
