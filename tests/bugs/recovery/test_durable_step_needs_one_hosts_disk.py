"""No step is called durable while one host has two parts of its stripes."""

from lab import Lab, eventually, expect
from lab.flash import FLASH, durable_steps, put_backlog, unreadable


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
