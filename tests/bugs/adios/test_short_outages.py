"""ADIOS2 programs whose cluster is away for less than `OpenTimeoutSecs`."""

import time

from lab import Lab, expect, open_bug
from lab.adios import Paused, adios


@open_bug("adios_short_outage_throws")
def test_adios_short_outage_throws(lab: Lab) -> None:
    """A reader that waits for a step outlasts a restart of two nodes that takes a few seconds.

    `Patiently` gives up if one try ends as unavailable and `GetStatus` then shows no quorum. But a
    node that has no leader says so at once, so even a short outage is fatal if a try ends in it.
    """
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
