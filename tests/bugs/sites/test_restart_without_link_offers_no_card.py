"""A node that serves through its fast card while its listed card has no link is lost by a restart:
it then offers no card at all, and is declared dead although it runs and the fast network works.

Trigger: no `--interface`, a slow listed network and a fast one, one dead cable, and a restart. If
the link then returns, the node still offers no card, so its data takes the slow network from then
on.
"""

from lab import MIB, Lab, expect, noise, shell
from lab.site import await_cluster, plug_hosts


def test_restart_without_link_offers_no_card(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000, 2: 100_000})
    nodes = [host.start_node() for host in hosts]
    cluster = await_cluster(lab)
    assert cluster.status()["nodes"][0]["address"].startswith(hosts[0].address(1))
    shell(f"ip link set {hosts[0].port(1)} down")
    cluster.put(0, data := noise(4 * MIB))
    cluster.await_protected(3)

    if trigger:
        nodes[0].terminate()
        nodes[0].wait()
        nodes[0] = hosts[0].start_node()
    cluster.reaches(lambda now: now["protected"] and now["nodes"][0]["pid"] == nodes[0].pid, 20)
    assert nodes[0].poll() is None
    nodes[1].kill()
    got = cluster.get(0, wait=15)
    expect(got.out == data, f"node 0 runs, with a sound card, and is of no use: {got.err}")
