"""Most ranks' puts fail at their timeout if the path to one host with two nodes drops large
packets, though puts go around a host that is silent.

Trigger: three hosts with two or more nodes each, and a switch port without jumbo frames between the
model and one of them. With the default timeout each put ends as `unavailable` after 60 s, for as
long as the fault lasts. If the other nodes lose their large packets to that host too, it is
declared dead, and the puts that were under way take 13 s, against 0.4 s with one node to a host.
"""

from lab import Lab, Network, expect

NODES, HOSTS, RANKS, RANK_HOST = 6, 3, 6, 40


def test_black_holed_host_stalls_puts(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(NODES, network=network)
    for node in range(NODES):
        cluster.start(node, "--host", f"h{node % HOSTS}")
    cluster.await_protected(NODES)
    program = """
        writer = client.writer("STREAM")
        writer.put(0, filled(MIB), declaration(MIB))
        print("running")
        sys.stdin.readline()
        for step in range(1, 4):
            began = time.monotonic()
            if error := error_of(
                lambda: writer.put(step, filled(MIB), declaration(MIB), timeout=30)
            ):
                print(error)
                sys.exit(1)
            print(f"step {step} took {time.monotonic() - began:.1f} s")
        """
    ranks = [
        lab.rank(program.replace("STREAM", f"s{each}"), *network.on(RANK_HOST))
        for each in range(RANKS)
    ]
    network.split([0, 3], [RANK_HOST], "meta length > 1500 drop" if trigger else "drop")
    for rank in ranks:
        said, _ = rank.communicate(b"\n")
        print(said)
        expect(rank.returncode == 0, f"a put did not go around the host in 30 s: {said!r}")
