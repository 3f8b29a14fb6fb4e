"""The nodes of one cluster never change the file of another."""

import signal

from lab import Lab, eventually, expect

NEW = (20, 21, 22)


def test_old_nodes_rewrite_new_clusters_file(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    for node in range(3, 7):
        cluster.start(node)
    cluster.await_protected(7)
    cluster.await_status(lambda now: sum(node["voter"] for node in now["nodes"]) == 5)
    listed = [f"{cluster.address(host)}:7000" for host in NEW]
    cluster.sluice("init", "--force", "--dir", cluster.folder, *listed).must()
    written = cluster.file.read_text()
    if trigger:
        cluster.kill(0, 1, how=signal.SIGTERM)
        eventually(lambda: cluster.file.read_text() != written, 12)
    cluster.stop()

    for node, host in enumerate(NEW):
        cluster.start(host, "--id", node)
    waited = cluster.sluice("wait", "--wait", 12)
    expect(waited.code == 0, waited.err)
