"""`sluice wait` returns when puts work and every founder runs, as in release 0.6.0.

Two founders of a grown cluster were down for a while, in turn, and are back. Later a node that had
joined stops. Got: the cluster is protected and takes puts, but `wait` is "still waiting for node 6"
until its time is up. In the control, only one founder was down.

Cause: with two founders dead, `ContactList` lists every node, and `wait` (apps/node_commands.cpp)
awaits all of `Contacts()`. A cluster that has grown from one host is the same, with no fault.

Rule: a node that is listed only so that the cluster can be found is not awaited.
"""

from lab import Lab, expect, open_bug


@open_bug("wait_awaits_a_spare_that_was_listed")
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
