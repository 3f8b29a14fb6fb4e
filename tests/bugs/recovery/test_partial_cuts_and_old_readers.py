"""A leader that reaches only the voters, and a reader that outlives a reboot."""

from lab import MIB, Lab, Network, declaration, error_of, expect, filled, open_bug


@open_bug("half_cut_leader_keeps_nodes_dead")
def test_half_cut_leader_keeps_nodes_dead(lab: Lab) -> None:
    """Nine nodes that all reach each other go on, when the tenth leads and reaches only four."""
    size = 96 * MIB  # Two fit.
    network = Network()
    cluster = lab.nodes(10, network=network)
    cluster.start_all()
    client = cluster.connect()
    model = client.writer("sea")
    model.put(0, filled(size), declaration(size))
    client.reader("sea", "g").next().release()
    nodes = cluster.await_protected()["nodes"]
    network.split(
        [node["id"] for node in nodes if node["leader"]],
        [node["id"] for node in nodes if not node["voter"]],
    )
    cluster.reaches(lambda now: any(node["state"] == "dead" for node in now["nodes"]), seconds=15)

    refusal = error_of(lambda: model.put(1, filled(size), declaration(size), timeout=25))
    expect(refusal is None, refusal)


@open_bug("release_after_salvage_ignored")
def test_release_after_salvage_ignored(lab: Lab) -> None:
    """After a reboot that cost its stream nothing, a reader can still skip a step."""
    cluster = lab.up()
    client = cluster.connect()
    reader = client.reader("s", "g")
    with client.writer("s") as model:
        model.put(0, filled(8), declaration(8))
    reader.next().release()
    client.rewind("other", 0)  # It returns once the ledger is on disk.
    cluster.reboot()
    with client.writer("s") as model:
        model.put(1, filled(8), declaration(8))

    reader.release(1)
    expect(cluster.steps() == [], "the release succeeded, and freed nothing")
