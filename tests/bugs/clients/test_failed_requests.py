"""Puts in the background that find no room."""

import time
from pathlib import Path

from lab import Lab, declaration, error_of, expect, filled, run


def test_fortran_wait_forgets_failure(lab: Lab) -> None:
    """A `request%wait` that is repeated after a retryable error does not call the put saved."""
    program = lab.compile(Path(__file__).with_name("repeated_wait.f90"))
    cluster = lab.up()
    said = run(program).must().text.strip()
    assert cluster.connect().observer("s").steps() == [0]
    expect(said == "failed", f"step 1 was never put, and the second wait says {said!r}")


def test_python_close_ignores_timeout(lab: Lab) -> None:
    """A writer's `close` ends by its own timeout, whatever that of a pending put."""
    put_timeout = 15
    client = lab.up().connect()
    writer = client.writer("s")
    writer.put(0, filled(1), declaration(1, queue_limit=1))
    writer.start_put(1, filled(1), declaration(1, queue_limit=1), timeout=put_timeout)
    began = time.monotonic()
    assert error_of(lambda: writer.close(timeout=1))
    took = time.monotonic() - began
    expect(took < put_timeout - 3, f"close(timeout=1) took {took:.0f} s")
    reader = client.reader("s", "g")
    reader.next().release()
    writer.close(timeout=60)
    expect(reader.next().number == 1, "the pending put was dropped")
