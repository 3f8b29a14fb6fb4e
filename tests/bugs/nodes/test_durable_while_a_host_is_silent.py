"""For `durable`, a host that is silent counts as lost, before it is declared dead."""

from lab import Lab, expect, noise
from lab.flash import FLASH, content, durable_steps, put_backlog

SMALL = range(15, 25)


def test_durable_while_a_host_is_silent(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5, *FLASH)
    cluster.start_all()
    for step in range(SMALL.start):
        cluster.put(step, content(step))
    for step in SMALL:
        cluster.put(step, noise(1000, step))
    put_backlog(cluster, range(SMALL.stop, 40))
    assert set(SMALL) <= set(durable_steps(cluster))

    cluster.wipe(4)
    if not trigger:
        cluster.await_status(lambda now: now["nodes"][4]["state"] == "dead" and now["protected"])
    status = cluster.await_status(lambda now: not now["nodes"][4]["up"])
    durable = [
        step["step"] for step in status["buffers"] if step["durable"] and step["step"] in SMALL
    ]
    if not durable:
        return
    cluster.power_off(0, 1, 2, 3)
    cluster.wipe(0)

    for node in range(5):
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(status["quorum"], f"steps {durable} were durable, but {status['awaiting']}")
    expect(
        all(cluster.gives(step, noise(1000, step)) for step in durable), "durable steps are lost"
    )
