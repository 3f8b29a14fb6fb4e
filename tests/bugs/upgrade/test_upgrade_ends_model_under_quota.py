"""A model under a quota goes on when the upgrade of a grown cluster narrows its stripes."""

from lab import MIB, SLUICE, Cluster, Lab, declaration, error_of, expect, filled, release

STEP = 8 * MIB


def hand_over(cluster: Cluster, step: int) -> None:
    with cluster.connect() as client:
        model = client.writer("s")
        model.put(step, filled(STEP), declaration(STEP))
        model.detach()
        client.reader("s", "g").next().release()


def test_upgrade_ends_model_under_quota(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6, program=release("0.4.0") / "bin/sluice" if trigger else SLUICE)
    for node in range(6):
        cluster.start(node, "--host", f"h{node % 2}")
    cluster.await_protected(6)
    cluster.sluice("quota", "s", "--memory", "11MiB").must()
    cluster.call(lambda old: hand_over(old, 0))
    for node in range(6, 9):
        cluster.start(node, "--host", "h2")
    cluster.await_protected(9)
    cluster.call(lambda old: hand_over(old, 1))

    cluster.stop()
    cluster.program = SLUICE
    for node in range(9):
        cluster.start(node)
    assert cluster.await_protected(9)["failure_domain"] == "host"
    error = error_of(lambda: hand_over(cluster, 2))
    expect(error is None, error)
