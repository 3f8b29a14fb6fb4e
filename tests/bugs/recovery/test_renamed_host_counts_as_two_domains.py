"""After a host has been renamed and one of its nodes has restarted, it counts as two failure
domains. `status` says protected, and the loss of that one host loses acknowledged steps.

Trigger: two nodes to a host, with no --host. The host's name changes while they run, as when DHCP
or a configuration tool sets the full name. One node later crashes, and is started again.
Cause: `NodeProcess` in src/launch/node_process.cpp gives the present name as the domain, and
DomainFor (src/core/membership/membership.cpp) compares only names. The node has just found that its
machine was only renamed (CheckMayMoveHere), and tells nobody.
"""

import shutil
import subprocess

from lab import Lab, expect, open_bug
from lab.flash import content, unreadable
from lab.site import start_on_host

HOSTS = ("a", "a", "b", "b", "c", "c")


@open_bug("renamed_host_counts_as_two_domains")
def test_renamed_host_counts_as_two_domains(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(HOSTS))

    def start(node: int, name: str) -> "subprocess.Popen[bytes]":
        place = ["--state-dir", cluster.state_folder(node), "--interface", cluster.address(node)]
        named = ["--cluster", cluster.file, "--id", node]
        return start_on_host(lab, name, cluster.log_file(node), *named, *place)

    nodes = [start(node, name) for node, name in enumerate(HOSTS)]
    cluster.await_protected(len(HOSTS))

    nodes[1].kill()
    nodes[1].wait()
    nodes[1] = start(1, "a.example" if trigger else "a")
    cluster.await_status(lambda now: now["nodes"][1]["pid"] == nodes[1].pid)
    cluster.await_protected(len(HOSTS))
    for step in range(6):
        cluster.put(step, content(step))
    status = cluster.await_protected(len(HOSTS))

    for node in (0, 1):
        nodes[node].kill()
        nodes[node].wait()
        shutil.rmtree(status["nodes"][node]["data_dirs"][0])
    cluster.await_status(lambda now: now["quorum"])
    gone = unreadable(cluster, range(6))
    expect(not gone, f"the cluster was protected, and one host's loss has cost steps {gone}")
