"""After /dev/shm was cleared, a good stop keeps the steps in memory, and so does a crash once
`status` says protected again."""

import pytest

from lab import THREE, Lab, delete_in_use, eventually, expect
from lab.flash import content, unreadable


@pytest.mark.parametrize("end", ["stop", "crash"])
def test_cleared_shm_stays_protected(lab: Lab, trigger: bool, end: str) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, content(0))
    for node in THREE if trigger else ():
        delete_in_use(cluster.memory_folder(node))
    cluster.put(1, content(1))

    if end == "stop":
        cluster.stop()
    else:
        eventually(lambda: all(any(cluster.memory_folder(node).glob("*/arena")) for node in THREE))
        cluster.await_protected(3)
        cluster.kill(*THREE)
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    gone = unreadable(cluster, [0, 1])
    expect(not gone, f"a restart has cost steps {gone}")
