"""Ranks are not late while they wait for one that a full stream holds up."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError

FILL_TIMEOUT = 3


@pytest.mark.usefixtures("one_run")
def test_full_stream_blames_ranks_in_lockstep(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    exchange = threading.Barrier(2)
    fields = declaration(400, participants=2, fill_timeout=FILL_TIMEOUT)

    def rank(number: int) -> None:
        client = cluster.connect()
        with client.writer("s", number) as writer, client.writer(f"log-{number}") as log:
            writer.put(0, filled(100), fields, start=(200 * number,), seal=False)
            for step in range(2 if number == 0 else 0):
                log.put(step, filled(10), declaration(10, queue_limit=1))
            if trigger:
                exchange.wait()
            writer.put(0, filled(100), fields, start=(200 * number + 100,))

    analysis = cluster.connect()
    with ThreadPoolExecutor() as pool:
        ranks = pool.map(rank, range(2))
        error = error_of(analysis.reader("s", "g", timeout=3 * FILL_TIMEOUT).next)
        analysis.reader("log-0", "g").release(0)
        list(ranks)
    expect(not isinstance(error, IncompleteError), error)
