"""`status` calls a step durable while one host has two parts of its stripes, and a reboot that
costs that host's disk loses it.

Trigger: one fault is enough. One of three hosts is destroyed, and its node is started empty on a
host that is left, which stands in for it. The manual excuses this only "after several faults".
Cause: src/core/views.cpp. Durable ignores failure domains, though `protected` does not.
"""

from lab import Lab, eventually, expect, open_bug
from lab.flash import FLASH, durable_steps, put_backlog, unreadable


@open_bug("durable_step_needs_one_hosts_disk")
def test_durable_step_needs_one_hosts_disk(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    put_backlog(cluster, durable=2)
    cluster.wipe(2)
    cluster.start(2, "--host", "h1" if trigger else "h3")
    cluster.await_status(lambda now: all(n["up"] and n["state"] == "up" for n in now["nodes"]))
    eventually(lambda: durable_steps(cluster), 20)
    durable = durable_steps(cluster)
    assert durable or trigger

    cluster.power_off(0, 1, 2)
    cluster.wipe(*((1, 2) if trigger else (1,)))  # The disk of host h1.
    for node in range(3):
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    gone = unreadable(cluster, durable, wait=10) if status["quorum"] else durable
    expect(not gone, f"one host has lost its disk, and durable steps {gone} are gone")
