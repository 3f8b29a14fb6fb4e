"""A model whose analysis gains a rank goes on, also if its stream is full just then.

Promise: a step that all its consumers have released is freed, and numbers of ranks may change along
a stream (docs/model.md).
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from lab import MIB, PATIENCE, Lab, declaration, error_of, eventually, expect, filled
from sluice.errors import ConflictError, NotYetError


@pytest.mark.parametrize("way", ["next", "poll", "any_of"])
@pytest.mark.parametrize("limit", ["queue_limit", "memory"])
def test_grown_group_deadlocks_full_stream(lab: Lab, trigger: bool, limit: str, way: str) -> None:
    cluster = lab.up()
    size, backlog, queue_limit = (8, 2, 2) if limit == "queue_limit" else (12 * MIB, 2, 0)
    model = cluster.connect().writer("s")
    clients = [cluster.connect() for _ in range(2)]
    ranks = [
        client.reader("s", "g", rank, ranks=2, timeout=PATIENCE)
        for rank, client in enumerate(clients)
    ]

    def read(rank: int, steps: int) -> None:
        for number in range(steps):
            step = ranks[rank].next()
            assert step.number == number
            assert np.array_equal(step["a"][:], filled(size, number)["a"])
            step.release()

    def go_on() -> int:
        if way == "any_of":
            return next(iter(clients[0].any_of(ranks[:1], timeout=PATIENCE))).number
        if way == "poll":
            ranks[0].timeout = 0.1
            eventually(
                lambda: not isinstance(error_of(lambda: ranks[0].next().unpin()), NotYetError)
            )
            ranks[0].timeout = PATIENCE
            return ranks[0].open(backlog).number
        return ranks[0].next().number

    # Rank 1 is slow, so the stream is full. Rank 0 has read all of it.
    two = declaration(size, consumers={"g": 2}, queue_limit=queue_limit)
    for number in range(backlog):
        model.put(number, filled(size, number), two)
    read(0, backlog)

    grown = declaration(size, consumers={"g": 3 if trigger else 2}, queue_limit=queue_limit)
    put = model.start_put(backlog, filled(size), grown, timeout=None)
    assert eventually(lambda: backlog in cluster.steps())
    with ThreadPoolExecutor() as pool:
        quick = pool.submit(go_on)
        read(1, backlog)

        goes_on, status = eventually(put.done), cluster.sluice("status").text
        expect(goes_on, f"every rank has released every step, and the model waits:\n{status}")
        put.wait()
        if trigger:
            expect(isinstance(error_of(quick.result), ConflictError), "the old rank is not told")
            assert clients[0].reader("s", "g", 0, ranks=3).next().number == backlog
        else:
            assert quick.result() == backlog


def test_a_replaced_rank_that_had_waited_releases_nothing_for_its_successor(lab: Lab) -> None:
    cluster = lab.up()
    model = cluster.connect().writer("s")
    model.put(0, filled(8), declaration(8, consumers={"g": 2}, queue_limit=1))
    old = cluster.connect().reader("s", "g", 0)
    old.next().release()
    put = model.start_put(1, filled(8), declaration(8, consumers={"g": 3}, queue_limit=1))
    assert eventually(lambda: 1 in cluster.steps())
    assert eventually(lambda: isinstance(error_of(old.next), ConflictError))

    for rank in (2, 1, 0):
        step = cluster.connect().reader("s", "g", rank, ranks=3).next()
        expect(step.number == 0, f"the new rank {rank} never gets its part of step 0")
        step.release()
    put.wait()
