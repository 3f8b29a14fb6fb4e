"""The nodes of one cluster never change the file of another.

An idle cluster is to be replaced: `init --force` writes the new one's file, and the old hosts are
shut down in turn. Got: the old nodes put their own addresses in the new file, so the new founders
wait for ever for nodes 3 to 6. The control shuts them all down at once.

Cause: `NodeProcess::ListNodes` does not compare the file's `cluster_id`, as `ListNodes` in
src/client/dismissal.cpp does.

Rule: whoever edits a cluster file first checks that it is still its own cluster's.
"""

import signal

from lab import Lab, eventually, expect, open_bug

NEW = (20, 21, 22)


@open_bug("old_nodes_rewrite_new_clusters_file")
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
