"""Nodes of a shared folder go on from other hosts."""

import shutil

from operating import Process, stop

from history.network import Network
from lab import PATIENCE, SLUICE, Cluster, Lab, Status, expect


def test_nodes_that_move_together(lab: Lab) -> None:
    """Two founders go on from spare hosts, and are later restarted there."""
    network = Network()
    places = [network.on(host) for host in range(7)]
    cluster = lab.use(Cluster(lab.folder / "cluster"))

    def start(node: int, host: int) -> Process:
        named = [
            "unshare",
            "--uts",
            "sh",
            "-c",
            f'hostname {network.address(host)}; exec "$@"',
            "-",
        ]
        run = ["--dir", cluster.folder, "--nodes", 5, "--id", node, "--run", 1]
        sizes = ["--memory", "64MiB", "--threads", 1, "--memory-dir", f"/dev/shm/h{host}"]
        return lab.spawn(
            *places[host], *named, SLUICE, "node", *run, *sizes, start_new_session=True
        )

    def up(status: Status) -> int:
        return sum(node["up"] for node in status["nodes"]) if status["quorum"] else 0

    nodes = [start(node, node) for node in range(5)]
    cluster.await_protected(5)
    stop(nodes[3:])
    for host in (3, 4):
        shutil.rmtree(f"/dev/shm/h{host}")
    cluster.await_status(lambda status: up(status) == 3)
    nodes[3] = start(3, 5)
    nodes[4] = start(4, 6)
    expect(cluster.reaches(lambda status: up(status) == 5), cluster.file.read_text())
    for node in (3, 4):
        stop([nodes[node]])
        cluster.await_status(lambda status: up(status) == 4)
        nodes[node] = start(node, node + 2)
        expect(cluster.reaches(lambda status: up(status) == 5), cluster.file.read_text())
    cluster.sluice("drain", 4).must()
    nodes[4].wait(PATIENCE)
    start(4, 6)
    expect(cluster.reaches(lambda status: up(status) == 5), "the drained node did not rejoin")
