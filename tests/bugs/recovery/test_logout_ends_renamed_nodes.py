"""Nodes whose host has been renamed outlive a logout."""

import subprocess
import time

from lab import SLUICE, THREE, Cluster, Lab, expect, shell
from lab.flash import content, unreadable


def test_logout_ends_renamed_nodes(lab: Lab, trigger: bool) -> None:
    cluster, log = lab.use(Cluster(lab.folder / "shared")), lab.folder / "nodes.log"

    def start(node: int) -> "subprocess.Popen[bytes]":
        words = ["--dir", cluster.folder, "--nodes", 3, "--id", node, "--interface", "127.0.0.1"]
        return lab.spawn(
            SLUICE, "node", *words, "--memory", "64MiB", "--threads", 1, stderr=log.open("ab")
        )

    shell("hostname a")  # In the lab's own namespace.
    nodes = [start(node) for node in THREE]
    cluster.sluice("wait", "--dir", cluster.folder).must()
    cluster.put(0, content(0))
    if trigger:
        shell("hostname a.example")
    shell("rm -rf /dev/shm/sluice*")
    time.sleep(10)
    ended = [node for node in THREE if nodes[node].poll() is not None]
    for node in ended:
        start(node)
    gone = unreadable(cluster, [0], wait=15)
    expect(
        not ended and not gone,
        f"nodes {ended} exited, and after a restart steps {gone} are unreadable",
    )
