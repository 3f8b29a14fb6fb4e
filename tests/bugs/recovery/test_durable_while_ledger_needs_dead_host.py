"""No step is called durable while a salvage could not do without one more disk."""

from lab import Lab, eventually, expect
from lab.flash import FLASH, content, durable_steps, unreadable


def test_durable_while_ledger_needs_dead_host(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    cluster.wipe(2)
    cluster.await_status(lambda now: now["nodes"][2]["state"] == "dead")
    if not trigger:
        cluster.sluice("remove", 2).must()
    for step in range(10):
        cluster.put(step, content(step))
    eventually(lambda: durable_steps(cluster), 20)
    durable = durable_steps(cluster)
    assert durable or trigger

    cluster.power_off(0, 1)
    cluster.wipe(1)
    for node in range(3 if trigger else 2):  # As `status` asks, "with or without data".
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    gone = unreadable(cluster, durable, wait=10) if status["quorum"] else durable
    expect(not gone, f"one disk was lost since steps {gone} were durable: {status['awaiting']}")
