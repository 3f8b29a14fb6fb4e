"""When a host's first card loses its address, the ranks on that host can no longer reach the node
beside them, though all other hosts do. With one more node down they cannot read a protected step.

Trigger: nodes share the model's hosts and have two cards, with or without `--interface`. One card
fails, and its address goes, as a network manager or an unloaded driver has it. `status` says
protected. That host's gets rebuild from parity from then on, and fail once any one node stops.
"""

from lab import MIB, SLUICE, Lab, expect, noise, run
from lab.site import await_cluster, plug_hosts


def test_own_hosts_node_is_lost_with_its_card(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000, 2: 1000})
    nodes = [host.start_node("--interface", "eth1,eth2") for host in hosts]
    cluster = await_cluster(lab)
    cluster.put(0, data := noise(4 * MIB))
    hosts[0].shell("ip link set eth1 down" + ("; ip addr flush dev eth1" if trigger else ""))
    cluster.await_protected(3)

    nodes[1].kill()
    get = [SLUICE, "get", "s", 0, "--consumer", 0, "--wait", 20, "-o", "-"]
    assert run(*hosts[2].enter, *get, quiet=True).out == data
    got = run(*hosts[0].enter, *get, quiet=True)
    expect(got.out == data, f"a reader on node 0's own host got: {got.err}")
