"""In a cluster from `sluice init`, a node that starts empty while its listed card has no link never
joins, although the others reach it on its second card. The cluster stays unprotected.

Trigger: `--interface eth1,eth2`, one dead card, and a node with no copy of the ledger: a replaced
or diskless host, or one that is added. At a first start, the same keeps the cluster from being
founded. The logs and `status` blame the two healthy nodes, and advise `--advertise` for them.
"""

import shutil

from lab import Lab, expect, shell
from lab.site import init, plug_hosts, start_listed

CARDS = ("--interface", "eth1,eth2")


def test_empty_node_ignores_its_second_card(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000, 2: 1000})
    cluster = init(lab, [host.address(1) for host in hosts])
    nodes = [start_listed(host, *CARDS) for host in hosts]
    cluster.await_protected(3)
    cluster.put(0, b"kept")
    if trigger:
        shell(f"ip link set {hosts[0].port(1)} down")

    nodes[0].kill()
    nodes[0].wait()
    for folder in ("state-0", "/dev/shm/memory-0"):
        shutil.rmtree(folder)
    node = start_listed(hosts[0], *CARDS)
    has_joined = cluster.reaches(
        lambda now: now["protected"] and now["nodes"][0]["pid"] == node.pid, seconds=30
    )
    expect(
        has_joined,
        f"node 0 has a sound card, and is left out: {cluster.status()['network_troubles']}",
    )
