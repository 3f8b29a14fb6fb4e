"""Giving up one voter of three loses nothing that the other two have in their logs.

One host is destroyed, and the other two nodes are killed and started again. The control starts an
empty node 2 in place of `recover --gone`.
"""

from lab import Lab, declaration, expect, filled

SIZE = 20_000


def test_gone_minority_drops_logged_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    for step in range(20):
        writer.put(step, filled(SIZE, step), declaration(SIZE))
    cluster.sluice("subscribe", "other", "g").must()  # This waits for the disks.
    for step in range(20, 60):
        writer.put(step, filled(SIZE, step), declaration(SIZE))
    for step in range(10):
        reader.release(step)
    # Every node has applied all of that.
    assert cluster.steps() == list(range(10, 60))

    cluster.kill(0, 1, 2)
    cluster.wipe(2)
    cluster.start(0)
    cluster.start(1)
    cluster.await_status(lambda now: now["missing_nodes"] == [2])
    if trigger:
        advice = cluster.sluice("recover")
        print(advice.text)
        assert "--accept-loss --gone 2`" in advice.text
        said = cluster.sluice("recover", "--accept-loss", "--gone", 2).must().text
        expect("in doubt" not in said and "are lost too" not in said, said)
    else:
        cluster.start(2)
    cluster.await_status(lambda now: now["quorum"])

    held = set(cluster.steps())
    lost, back = sorted(set(range(10, 60)) - held), sorted(held & set(range(10)))
    expect(not lost and not back, f"acknowledged steps are gone: {lost}; released are back: {back}")
