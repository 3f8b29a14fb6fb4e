"""Readers never get `incomplete` for a rank that has stopped, while its client goes on putting to
another stream.

Trigger: plain use. One client writes two streams, as an output server or a pool of threads does.
The thread of one stream dies of an exception, and its writer lives on in the traceback; or the rank
simply leaves that step out. The other stream's puts take 100 ms or more, as any large one does, at
least once in each fill timeout. Here they take a sixth of the time, yet the reader hangs for good.
Cause: `Take` and `Note` in src/client/attendance.cpp report every writer of the client as present
after any put of 100 ms, and `Excuse` in src/node/leader/warden.cpp then starts the whole fill
timeout again. Nothing counts the time in which the rank was free.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import IncompleteError

FILL_TIMEOUT = 2


@open_bug("busy_stream_hides_dead_rank")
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
