"""A model under a quota goes on when the upgrade of a grown cluster narrows its stripes."""

from lab import MIB, SLUICE, Lab, declaration, error_of, expect, filled, release

STEP = 8 * MIB


def test_upgrade_ends_model_under_quota(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6, program=release("0.4.0") / "bin/sluice" if trigger else SLUICE)
    for node in range(6):
        cluster.start(node, "--host", f"h{node % 2}")
    cluster.await_protected(6)
    cluster.sluice("quota", "s", "--memory", "11MiB").must()
    client = cluster.connect()
    model, analysis = client.writer("s"), client.reader("s", "g")
    model.put(0, filled(STEP), declaration(STEP))
    analysis.next().release()
    for node in range(6, 9):
        cluster.start(node, "--host", "h2")
    cluster.await_protected(9)
    model.put(1, filled(STEP), declaration(STEP))
    analysis.next().release()

    cluster.stop()
    cluster.program = SLUICE
    for node in range(9):
        cluster.start(node)
    assert cluster.await_protected(9)["failure_domain"] == "host"
    error = error_of(lambda: model.put(2, filled(STEP), declaration(STEP)))
    expect(error is None, error)
