"""Links that are slow, or pass only small packets."""

from lab import MIB, Lab, Network, expect, noise, open_bug

RANK_HOST = 10


@open_bug("slow_put_fenced_for_ever")
def test_slow_put_fenced_for_ever(lab: Lab) -> None:
    """A put of over 5 s succeeds, also if one node fills up during it and the others have room."""
    network = Network()
    cluster = lab.nodes(4, network=network)
    for node in range(4):
        cluster.start(node, "--memory", "256MiB" if node < 3 else "64MiB")
    cluster.await_protected(4)
    cluster.put(0, noise(60 * MIB), stream="earlier")
    for node in range(3):
        network.throttle(node, "32mbit")
    put = cluster.try_put(0, noise(100 * MIB), wait=35)
    expect(put.code == 0, "every try is fenced")


@open_bug("mtu_black_hole_stalls_gets")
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
            seconds.append(time.monotonic() - began)
            time.sleep(0.2)
        print(sorted(seconds[-3:])[1])
        """,
        *network.on(RANK_HOST),
    )
    network.split([4], [0, 1, 2, 3, RANK_HOST], "meta length > 1500 drop")
    said, _ = rank.communicate(b"\n")
    expect(rank.returncode == 0 and float(said) < 1.5, f"gets take {said!r} s")
