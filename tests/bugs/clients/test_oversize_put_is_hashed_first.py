"""A put that can never be taken is refused before it is read."""

import numpy as np

import sluice
from lab import Lab, declaration, error_of, expect

MOST_IN_A_PUT = 4 << 40


def test_oversize_put_is_hashed_first(lab: Lab, trigger: bool) -> None:
    size = MOST_IN_A_PUT + 1
    writer = lab.up("--flash", 0).connect().writer("s")
    declared = declaration(size, **({"expected_bytes": 1000} if trigger else {}))
    ones = np.broadcast_to(np.uint8(1), size)
    error = error_of(lambda: writer.put(0, {"a": ones}, declared, timeout=10))
    refusals = sluice.errors.TooLargeError, sluice.errors.InvalidArgumentError
    expect(isinstance(error, refusals), error)


def test_a_put_past_the_declared_bytes_is_not_read(lab: Lab) -> None:
    size = MOST_IN_A_PUT // 2
    writer = lab.up("--flash", 0).connect().writer("s")
    ones = np.broadcast_to(np.uint8(1), size)
    declared = declaration(size, expected_bytes=1000)
    error = error_of(lambda: writer.put(0, {"a": ones}, declared, timeout=10))
    expect(isinstance(error, sluice.errors.InvalidArgumentError), error)
    assert "past the 1000 bytes declared" in str(error)
