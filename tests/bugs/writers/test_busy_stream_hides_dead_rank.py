"""A rank that has stopped is reported while its client puts to another stream."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError

FILL_TIMEOUT = 2


@pytest.mark.usefixtures("one_run")
def test_busy_stream_hides_dead_rank(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model, analysis = cluster.connect(), cluster.connect()
    halves = declaration(200, participants=2, fill_timeout=FILL_TIMEOUT)
    over = threading.Event()

    def dying_rank() -> None:
        writer = model.writer("s", 1)
        writer.put(0, filled(50), halves, start=(100,), seal=False)
        raise FloatingPointError

    def other_stream() -> None:
        writer, reader = model.writer("other"), analysis.reader("other", "g")
        paced = declaration(100, queue_limit=1)
        writer.put(0, filled(100), paced)
        step = 0
        while not over.wait(1):
            step += 1
            if not trigger:
                reader.release(step - 1)
            put = writer.start_put(step, filled(100), paced)
            if trigger:
                time.sleep(0.2)  # So long does the put take.
                reader.release(step - 1)
            put.wait()

    with ThreadPoolExecutor() as pool:
        going_on = pool.submit(other_stream)
        first = cluster.connect().writer("s", 0)
        first.put(0, filled(100), halves, start=(0,))
        died = pool.submit(dying_rank)
        assert isinstance(died.exception(), FloatingPointError)
        error = error_of(analysis.reader("s", "g", timeout=10 * FILL_TIMEOUT).next)
        over.set()
        going_on.result()
    expect(isinstance(error, IncompleteError), f"after ten fill timeouts: {error!r}")
