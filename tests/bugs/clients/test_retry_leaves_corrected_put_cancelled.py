"""A corrected put seals, once `retry` has given the wrong put's error.

Promise: after a put that was refused for good, `cancelled` "holds only for seals that you started
before you took its error" (docs/model.md), and `retry` "waits as `wait` does" (docs/early-puts.md).
Release 0.4.0 takes the corrected put.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_retry_leaves_corrected_put_cancelled(lab: Lab, trigger: bool) -> None:
    writer = lab.up().connect().writer("s")
    too_long = writer.start_put(0, filled(9), declaration(8), buffer=9)
    refusal = error_of(lambda: too_long.retry() if trigger else too_long.wait())
    assert isinstance(refusal, sluice.errors.InvalidArgumentError)
    assert "outside its shape" in str(refusal)

    error = error_of(lambda: writer.put(0, filled(8), declaration(8)))
    expect(error is None, f"the corrected put got {error!r}")
