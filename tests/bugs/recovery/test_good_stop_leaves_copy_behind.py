"""A stream that was closed and read is not called lost after an orderly reboot.

A voter's copy of the ledger may be a second behind, and a stop does not bring it up to date.
"""

import time

from lab import THREE, Lab, expect


def test_good_stop_leaves_copy_behind(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"read")
    cluster.sluice("close", "s").must()
    cluster.release(0).must()
    if not trigger:
        time.sleep(5)
    cluster.stop()
    cluster.power_off(*THREE)
    cluster.start_all()
    told = cluster.sluice("next", "s", "--consumer", 0, "--wait", 30)
    expect(told.code == 4, told)
