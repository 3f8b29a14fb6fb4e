"""A rank that died without a lease is reported while another rank goes on putting."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import Lab, error_of, expect
from sluice.errors import IncompleteError

FILL_TIMEOUT = 2


@pytest.mark.usefixtures("one_run")
def test_other_ranks_puts_hide_dead_rank(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    terms = ["--participants", 2, "--consumers", 1, "--fill-timeout", FILL_TIMEOUT]
    cluster.sluice("declare", "s", 0, "--bytes", 1000, *terms).must()
    over = threading.Event()

    def put(rank: int, offset: int) -> None:
        place = ["--participant", rank, "--offset", offset, "--no-seal"]
        cluster.sluice("put", "s", 0, *place, "-", stdin=b"x", quiet=True).must()

    def live_rank() -> None:
        put(0, 0)
        offset = 0
        while trigger and not over.wait(FILL_TIMEOUT / 4):
            put(0, offset := offset + 1)

    put(1, 500)  # And then its script dies.
    reader = cluster.connect().reader("s", "consumers", timeout=10 * FILL_TIMEOUT)
    with ThreadPoolExecutor() as pool:
        going_on = pool.submit(live_rank)
        error = error_of(reader.next)
        over.set()
        going_on.result()
    expect(isinstance(error, IncompleteError), f"after ten fill timeouts: {error!r}")
