"""Hosts keep their names and get new addresses, as pods do."""

import subprocess

import numpy as np
import pytest

from lab import MIB, SLUICE, Cluster, Lab, Network, declaration, expect, noise

HOSTS = range(3)


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("interface", [[], ["--interface", "eth0"]])
def test_new_address_strands_cluster(lab: Lab, interface: list[str], together: bool) -> None:
    network = Network()
    cluster = lab.use(Cluster(lab.folder / "shared"))

    def start(host: int) -> "subprocess.Popen[bytes]":
        meeting = ["--dir", cluster.folder, "--nodes", len(HOSTS), "--id", host]
        return lab.spawn(*network.on(host), SLUICE, "node", *meeting, "--memory=64MiB", *interface)

    nodes = {host: start(host) for host in HOSTS}
    cluster.sluice("wait", "--dir", cluster.folder).must()
    cluster.put(0, data := noise(MIB))
    with cluster.connect() as client, client.writer("model", 0) as writer:
        for moving in [list(HOSTS)] if together else [[host] for host in HOSTS]:
            for host in moving:
                nodes[host].terminate()
                nodes[host].wait()
                network.readdress(host, network.address(100 + host))
            nodes |= {host: start(host) for host in moving}
            pids = {node.pid for node in nodes.values()}
            cluster.await_status(lambda now: {one["pid"] for one in now["nodes"]} == pids)  # noqa: B023
            cluster.await_protected(len(HOSTS))
        expect(cluster.gives(0, data), "a new client cannot find the cluster")
        writer.put(0, {"a": np.zeros(MIB, np.uint8)}, declaration(MIB))
