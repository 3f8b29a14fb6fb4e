"""`sluice wait` does not await a node that is in the cluster file only as a spare contact."""

from lab import Lab, expect


def test_wait_awaits_a_spare_that_was_listed(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    for node in range(3, 7):
        cluster.start(node)
    cluster.await_protected(7)
    for node in (0, 1) if trigger else (0,):
        cluster.kill(node)
        cluster.await_status(
            lambda now: now["protected"] and now["nodes"][node]["state"] == "dead"  # noqa: B023
        )
    cluster.start_all()
    cluster.kill(6)
    cluster.await_protected(6)
    cluster.put(0, b"works")

    waited = cluster.sluice("wait", "--wait", 5)
    expect(waited.code == 0, waited.err)
