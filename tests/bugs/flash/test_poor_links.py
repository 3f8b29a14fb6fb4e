"""Links that pass only small packets."""

from lab import Lab, Network, expect, open_bug

RANK_HOST = 10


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
