"""What an operator can see and reach once some nodes have gone."""

from lab import MIB, Lab, Status, await_exit, expect, noise


def stranded_steps(status: Status) -> list[int]:
    return [step["step"] for step in status["buffers"] if step["stranded"]]


def test_status_hides_unreadable_step(lab: Lab) -> None:
    """`status` names a step that cannot be read, also behind an older one that can."""
    cluster = lab.up("--nodes", 5)
    cluster.put(0, b"mirrored on two nodes")
    holders = {node["id"] for node in cluster.nodes() if node["memory_used"] > 0}
    cluster.put(1, noise(12 * MIB))
    cluster.await_protected(5)
    # Step 1 has stripes that hold any two neighbours.
    neighbours = [(node, (node + 1) % 5) for node in range(5)]
    cluster.kill(*next(pair for pair in neighbours if not holders <= set(pair)))
    cluster.await_status(lambda status: status["quorum"] and stranded_steps(status) == [1])
    text = cluster.sluice("status").must().text
    expect("Step 1 of 's' may be unreadable" in text, text)


def test_library_drain_strands_cluster(lab: Lab) -> None:
    """New clients find a cluster that a program has moved to other nodes."""
    cluster = lab.up()
    cluster.put(0, b"kept")
    cluster.up("--nodes", 6)
    cluster.await_protected(6)
    founders = cluster.nodes(0, 1, 2)
    client = cluster.connect()
    for founder in founders:
        client.drain_node(founder["id"])
        await_exit([founder["pid"]])
    expect(cluster.gives(0, b"kept", wait=5), "cluster.json lists only nodes that have left")
