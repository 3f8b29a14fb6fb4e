"""Links that pass only small packets."""

import pytest

from lab import MIB, Lab, Network, Status, expect, noise

RANK_HOST = 10


def test_mtu_black_hole_stalls_gets(lab: Lab) -> None:
    """Gets go around a node that passes no large packets, as around one that is silent."""
    network = Network()
    cluster = lab.nodes(5, "--memory", "96MiB", network=network)
    cluster.start_all()
    rank = lab.rank(
        """
        writer, reader, seconds = client.writer("s"), client.reader("s", "g"), []
        for step in range(10):
            writer.put(step, filled(4 * MIB), declaration(4 * MIB))
        print("put")
        sys.stdin.readline()
        for step in range(10):
            began = time.monotonic()
            with reader.open(step) as opened:
                assert opened["a"][:].all()
                opened.release()
            seconds.append(time.monotonic() - began)
            time.sleep(0.2)
        print(sorted(seconds[-3:])[1])
        """,
        *network.on(RANK_HOST),
    )
    network.split([4], [0, 1, 2, 3, RANK_HOST], "meta length > 1500 drop")
    said, _ = rank.communicate(b"\n")
    expect(rank.returncode == 0 and float(said) < 1.5, f"gets take {said!r} s")


@pytest.mark.parametrize("way", ["in", "out"])
def test_a_leader_that_drops_large_packets_is_repaired_around(lab: Lab, way: str) -> None:
    """It stays out for as long as the fault lasts, and then returns."""
    network = Network()
    cluster = lab.nodes(5, network=network)
    cluster.start_all()
    cluster.put(0, noise(MIB, 0))
    bad = cluster.leader()["id"]
    pairs = [(bad, node) if way == "out" else (node, bad) for node in range(5) if node != bad]
    network.cut(pairs, "meta length > 1500 drop")

    def repaired(status: Status) -> bool:
        return bool(status["protected"] and status["nodes"][bad]["state"] == "dead")

    expect(cluster.reaches(repaired, 60), "it counts as protecting")
    network.heal()
    cluster.await_status(lambda status: status["nodes"][bad]["state"] == "up")
    assert cluster.gives(0, noise(MIB, 0))
