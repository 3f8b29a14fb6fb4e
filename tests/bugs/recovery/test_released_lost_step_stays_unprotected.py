"""A lost step that is only kept for observers does not keep the cluster unprotected."""

from lab import MIB, Lab, declaration, expect, filled


def test_released_lost_step_stays_unprotected(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    client = cluster.connect()
    with client.writer("s") as model:
        model.put(0, filled(8 * MIB), declaration(8 * MIB, keep_newest=trigger))
    holders = cluster.two_holders()
    cluster.power_off(*holders)
    for node in holders:
        cluster.start(node)
    cluster.await_status(lambda now: [step["state"] for step in now["buffers"]] == ["lost"])

    client.reader("s", "g").release(0)
    protected = cluster.reaches(lambda now: now["protected"], 25)
    expect(
        protected, f"25 s after the last release of the only step:\n{cluster.sluice('status').text}"
    )
