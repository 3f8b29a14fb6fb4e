"""A cluster in a shared folder can never be started again once its hosts have other names, although
its memory, its flash and its ledger are all there. The only way on that it offers discards them.

Trigger: the nodes of `--dir` are stopped, and come back on machines with other names: after a
change from short to full names, in new containers, or in a job on other hosts whose flash is in the
shared folder. Each exits with "belongs to node 0 on 'a0', of a cluster set up otherwise", also with
`--discard`. Another `--run`, which that message advises, asks to give the steps up.
Cause: `Succession` in src/launch/succession.cpp. Resume wants a running node to say that this one
is missed, and none can be the first. It does not ask whether the machine was only renamed, as
CheckMayMoveHere does for the other kinds of cluster.
"""

import subprocess

from lab import THREE, Cluster, Lab, expect, open_bug
from lab.flash import FLASH, put_backlog, unreadable
from lab.site import start_on_host


@open_bug("renamed_hosts_never_start_again")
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
