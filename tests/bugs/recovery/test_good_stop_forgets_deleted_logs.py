"""An orderly restart keeps the steps in memory, also if the logs beside them were deleted."""

import time

from lab import THREE, Lab, expect, shell
from lab.flash import content, unreadable


def test_good_stop_forgets_deleted_logs(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, content(0))
    time.sleep(5)
    cluster.await_protected(3)
    if trigger:
        print(shell("find /dev/shm -type f -path '*/log/*' -print -delete"))
    time.sleep(6)
    cluster.stop()
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    expect(not unreadable(cluster, [0]), "an orderly restart has cost the step")
