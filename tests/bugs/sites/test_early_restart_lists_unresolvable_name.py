"""A node that restarts a moment before its card has its address lists itself under a host name that
does not resolve. It stays out for good, even if it is restarted again once the network is up.

Trigger: a shared folder, no `--interface`, and hosts whose names do not resolve, so that the
founding listed addresses. A node starts before its network, as a service can after a reboot. The
same happens to every node if all hosts move to another subnet and have no default route.
"""

from lab import MIB, Lab, eventually, expect, noise
from lab.site import await_cluster, plug_hosts


def test_early_restart_lists_unresolvable_name(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000})
    nodes = [host.start_node() for host in hosts]
    cluster = await_cluster(lab)
    cluster.put(0, data := noise(4 * MIB))
    host, node, listed = hosts[0], nodes[0], cluster.file.read_text()
    node.terminate()
    node.wait()

    if trigger:
        host.shell("ip addr flush dev eth1")
    node = host.start_node()
    eventually(lambda: node.poll() is not None or cluster.file.read_text() != listed, seconds=5)
    host.shell(f"ip addr replace {host.address(1)}/24 dev eth1")
    node.terminate()
    node.wait()

    node = host.start_node()
    cluster.reaches(lambda now: now["protected"] and now["nodes"][0]["pid"] == node.pid, seconds=20)
    nodes[1].kill()
    got = cluster.get(0, wait=15)
    expect(got.out == data, f"node 0 runs at its old address, and is of no use: {got.err}")
