"""A cluster in a shared folder starts again after its hosts were renamed."""

import subprocess

from lab import THREE, Cluster, Lab, expect
from lab.flash import FLASH, put_backlog, unreadable
from lab.site import start_on_host


def test_renamed_hosts_never_start_again(lab: Lab, trigger: bool) -> None:
    cluster, log = lab.use(Cluster(lab.folder / "shared")), lab.folder / "nodes.log"

    def start(node: int, name: str) -> "subprocess.Popen[bytes]":
        meeting = ["--dir", cluster.folder, "--nodes", 3, "--id", node]
        return start_on_host(lab, name, log, *meeting, "--interface", f"127.1.0.{node + 1}", *FLASH)

    nodes = [start(node, f"a{node}") for node in THREE]
    cluster.sluice("wait", "--dir", cluster.folder).must()
    put_backlog(cluster)
    steps = cluster.steps()

    for process in nodes:
        process.terminate()
    assert [node.wait() for node in nodes] == [0, 0, 0]
    for node in THREE:
        start(node, f"a{node}.example" if trigger else f"a{node}")

    expect(cluster.reaches(lambda now: now["quorum"], 25), f"no node starts: {log.read_text()}")
    expect(not unreadable(cluster, steps), "steps are gone")
