"""Backpressure on one stream makes a step of another incomplete, in a model whose ranks wait for
each other.

Trigger: plain use under MPI, with one client for each rank. All ranks have begun a step, or it was
declared ahead. Rank 0 alone then puts diagnostics to a second stream, whose reader is slower than
the fill timeout. The others wait for rank 0 in their next exchange, so they cannot seal. Readers
are told to restart ranks that are healthy, and one that gives the step up ends the model with
`aborted`.
Cause: Warden::Excuse (src/node/leader/warden.cpp) excuses a step only if every missing rank is
itself held up. The manual's "never" assumes ranks that do not wait for each other.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import IncompleteError

FILL_TIMEOUT = 3


@open_bug("full_stream_blames_ranks_in_lockstep")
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
