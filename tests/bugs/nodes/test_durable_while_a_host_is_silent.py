"""While a lost host is silent but not yet declared dead, steps that it has no part of stay durable.

One host of five is destroyed. For the next 5 s the status shows it as silent, and still calls the
small steps durable that lie on other hosts. Then the power fails, and one more disk does not
return.

Right: the status calls no step durable, or those steps are read. They are if the power fails once
the host's death is on disk, which is the control. Got: the cluster waits for two folders, and the
only way on is `recover --accept-loss`, which gives up every step.

Cause: `Surveyor::DoubtDurability` (src/node/gateway/surveyor.cpp) gives `WhyNoDiskIsSpare` the
nodes that report trouble with their folders, and that adds the dead. One that reports nothing is in
neither.

The rule: for `durable`, as for `protected`, a node that has not answered counts as lost.
"""

from lab import Lab, expect, noise, open_bug
from lab.flash import FLASH, content, durable_steps, put_backlog

SMALL = range(15, 25)


@open_bug("durable_while_a_host_is_silent")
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
