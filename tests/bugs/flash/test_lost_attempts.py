"""A script that names an attempt which the cluster has lost with its ledger."""

from lab import Lab, expect

DATA_LOST = 6


def test_lost_attempt_called_a_mistake(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"old")
    cluster.sluice("rewind", "s", 0).must()
    mistaken = cluster.sluice("close", "s", "--attempt", 2)
    expect(mistaken.code == 1, mistaken)

    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    for words in (["close", "s"], ["put", "s", "0", "--participant=0", "--offset=0", "-"]):
        told = cluster.sluice(*words, "--attempt", 1, stdin=b"old")
        expect(told.code == DATA_LOST, told)
    attempt = int(cluster.sluice("rewind", "s", 0).must().out)
    expect(cluster.sluice("close", "s", "--attempt", 1).code == 1, "the old script goes on")
    cluster.sluice("close", "s", "--attempt", attempt).must()
