"""A new client comes back to a node that was silent, however many others refuse it."""

import subprocess
import time

from lab import PATIENCE, SLUICE, Lab, expect


def test_refusing_contacts_hide_slow_one(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    for unlisted in (3, 4):
        cluster.start(unlisted)
    cluster.await_status(lambda now: sum(node["voter"] for node in now["nodes"]) == 5)
    cluster.kill(*((1, 2) if trigger else ()))
    cluster.pause(0)
    rewind = lab.spawn(SLUICE, "rewind", "s", 0, "--wait", PATIENCE, stderr=subprocess.PIPE)
    time.sleep(3)  # Nothing shows that it has given up on that node.
    cluster.resume(0)
    said = rewind.communicate()
    expect(rewind.returncode == 0, said)
