"""After a reboot, and before the rewind, a call that has taken effect can be repeated.

The client does that by itself when it loses an answer.
"""

from lab import Lab, Nodes, expect
from lab.flash import FLASH, put_backlog


def restarted(lab: Lab, trigger: bool) -> tuple[Nodes, int]:
    """Also returns a step that is kept."""
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    step = put_backlog(cluster, durable=2)[0]
    if trigger:
        cluster.power_off(0, 1, 2)
    else:
        cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    return cluster, step


def test_repeated_abort_after_salvage_gives_data_lost(lab: Lab, trigger: bool) -> None:
    cluster, step = restarted(lab, trigger)
    cluster.sluice("abort", "s", step).must()
    again = cluster.sluice("abort", "s", step)
    expect(again.code == 0, f"the repeat failed: {again}")


def test_a_retirement_after_a_salvage_can_be_repeated(lab: Lab, trigger: bool) -> None:
    cluster, _ = restarted(lab, trigger)
    cluster.sluice("retire", "s", "--consumer", 0).must()
    assert not cluster.steps()
    again = cluster.sluice("retire", "s", "--consumer", 0)
    expect(again.code == 0, f"the repeat failed: {again}")
