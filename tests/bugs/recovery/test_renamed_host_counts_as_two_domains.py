"""A host stays one failure domain when it is renamed, and one of its nodes restarts."""

import shutil
import subprocess

from lab import Lab, expect
from lab.flash import content, unreadable
from lab.site import start_on_host

HOSTS = ("a", "a", "b", "b", "c", "c")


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
