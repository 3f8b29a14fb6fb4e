"""A cluster that has its three hosts again survives the loss of one (docs/cluster.md).

Trigger: all hosts but one are given up before new ones join, and that one has several nodes. These
become the failure domains, and changing back would cost too much of the room that they now have. In
the control, the new hosts join first.
"""

from lab import Lab, expect, open_bug

GONE, NEW = (5, 6), (7, 8)


@open_bug("one_host_left_stays_exposed")
def test_one_host_left_stays_exposed(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(7)
    for node, host in enumerate("aaaaabc"):
        cluster.start(node, "--host", host)
    assert not cluster.await_protected(7)["host_exposure"]

    def add_hosts() -> None:
        for node in NEW:
            cluster.start(node)
        cluster.await_status(
            lambda now: sum(n["state"] == "up" and n["id"] in NEW for n in now["nodes"]) == len(NEW)
        )

    if not trigger:
        add_hosts()
        cluster.await_protected(9)
    cluster.wipe(*GONE)
    cluster.sluice("recover", "--accept-loss", "--gone", "5,6").must()
    if trigger:
        add_hosts()
    status = cluster.await_status(
        lambda now: (
            (now["protected"] and not now["host_exposure"])
            or "too little room" in now["host_exposure"]
        )
    )
    expect(not status["host_exposure"], status["host_exposure"])
