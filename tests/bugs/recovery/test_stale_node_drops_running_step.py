"""A node of an earlier founding costs a healthy cluster no put and no writer."""

from lab import Lab, declaration, error_of, expect, filled
from sluice import Piece


def test_stale_node_drops_running_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.start(3)
    cluster.await_protected(4)
    cluster.put(0, b"of the last job", stream="old")
    cluster.sluice("rewind", "other", 0).must()
    cluster.kill(3)
    for node in range(3):
        cluster.sluice("down", "--dir", cluster.state_folder(node), "--discard").must()
        cluster.processes[node].wait()
    cluster.start_all()

    client, declared = cluster.connect(), declaration(16, participants=2)
    writers = [client.writer("s", participant=rank) for rank in range(2)]
    writers[0].put(0, [Piece("a", filled(8)["a"], (0,))], declared)
    if trigger:
        cluster.start(3)
        cluster.await_status(lambda now: now["foreign_nodes"] == [3])
        cluster.reaches(lambda now: now["may_lack_streams"], 5)

    error = error_of(lambda: writers[1].put(0, [Piece("a", filled(8)["a"], (8,))], declared))
    expect(not error and cluster.steps() == [0], f"no node of this cluster failed, but: {error!r}")
