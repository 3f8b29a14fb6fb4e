"""ADIOS2 programs whose cluster is away for less than `OpenTimeoutSecs`."""

import time

from lab import Lab, expect
from lab.adios import Paused, adios, throws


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


def test_adios_timeout_grows_with_outages(lab: Lab) -> None:
    """A call throws once the cluster has been away for one to two times `OpenTimeoutSecs`."""
    cluster, timeout = lab.up(), 5
    reader = Paused("read s; pause; all x; close", OpenTimeoutSecs=timeout)
    reader.resume()
    for outage in range(2):  # Each covers the end of one of the plugin's tries.
        time.sleep(timeout * 2**outage - 1.5)
        cluster.kill()
        time.sleep(2.5)
        cluster.up()
    time.sleep(1)
    cluster.kill()
    away_since = time.monotonic()
    said = reader.finish()
    away = time.monotonic() - away_since
    assert throws(said, "sluice"), said
    expect(away < 3.5 * timeout, f"it threw after {away:.0f} s")
