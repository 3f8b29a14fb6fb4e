"""ADIOS2 programs whose cluster is away for less than `OpenTimeoutSecs`."""

import time

from lab import Lab, expect
from lab.adios import Paused, adios


def test_adios_short_outage_throws(lab: Lab) -> None:
    """A reader that waits for a step outlasts a restart of two nodes that takes a few seconds."""
    cluster, timeout = lab.up(), 20
    reader = Paused("read s; pause; all x; close", OpenTimeoutSecs=timeout)
    reader.resume()
    time.sleep(timeout - 3)
    away_since = time.monotonic()
    cluster.kill(0, 1)
    time.sleep(7)
    cluster.up()
    away = time.monotonic() - away_since
    assert adios("write s; begin; put x 1 0 7; end; close") == []
    said = reader.finish()
    expect(said == ["7", "end"] or away >= timeout, f"after an outage of {away:.0f} s: {said}")
