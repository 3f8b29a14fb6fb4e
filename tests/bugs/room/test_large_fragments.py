"""Free memory that is in pieces smaller than a fragment is of no use."""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled
from sluice.errors import TooLargeError


def test_room_in_pieces_is_promised(lab: Lab) -> None:
    """The largest step that is admitted can be put, also while a host is down."""
    cluster = lab.up("--nodes", 4, "--data-fragments", 1, "--max-fragment", "1MiB")
    cluster.kill(3)
    cluster.await_status(lambda status: status["nodes"][3]["state"] == "dead")
    writer = cluster.connect().writer("s")
    errors = (
        error_of(partial(writer.put, 0, filled(size), declaration(size), timeout=20))
        for size in range(42 * MIB, 0, -MIB // 8)
    )
    assert isinstance(next(errors), TooLargeError)
    error = next(error for error in errors if not isinstance(error, TooLargeError))
    expect(error is None, error)
