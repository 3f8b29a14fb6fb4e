"""The manual's cure for a mistyped group keeps the backlog of one with `every`."""

from lab import Lab, expect
from lab.models import hours


def test_mistyped_group_rescue_loses_backlog(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    every = 6 if trigger else 1
    cluster.sluice("subscribe", "ocean", "mpas", "--every", every).must()
    hours(cluster, range(24), consumers={"analysis": 1}).close()
    for step in client.reader("ocean", "analysis"):
        step.release()
    held = cluster.steps("ocean")
    assert held == list(range(0, 24, every))

    cluster.sluice("subscribe", "ocean", "maps", "--every", every, "--from-oldest").must()
    refused = cluster.sluice("unsubscribe", "ocean", "mpas").code != 0

    read = []
    for step in client.reader("ocean", "maps"):
        read.append(step.number)
        step.release()
    expect(
        read == held or refused,
        f"of the steps {held}, the right name got {read}, and {cluster.steps('ocean')} are left",
    )
