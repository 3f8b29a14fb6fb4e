"""If a reader's first card and two nodes' second cards have failed, the reader cannot reach those
nodes, although each of the three has a working card on the same switch.

Trigger: two cards a host in one subnet, with the routing rules that docs/networks.md asks for. Two
faults are enough for harm: if node 0 loses its first card and node 1 its second, one of them is
declared dead, and a cluster of three stays unprotected.
"""

from lab import MIB, SLUICE, Lab, expect, noise, run, shell, wait_until
from lab.site import Host, await_cluster, plug_hosts


def add_second_card(host: Host) -> None:
    """On the first card's switch, whose end of the cable is qN."""
    first, second = host.address(1), f"10.1.0.{101 + host.number}"
    shell(f"""
        ip link add q{host.number} type veth peer name eth2 netns {host.enter[2]}
        ip link set q{host.number} master sw1 up
    """)
    host.shell(f"""
        ip addr add {second}/24 dev eth2; ip link set eth2 up
        echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore
        echo 2 >/proc/sys/net/ipv4/conf/all/arp_announce
        ip rule add from {first} table 1; ip route add 10.1.0.0/24 dev eth1 table 1
        ip rule add from {second} table 2; ip route add 10.1.0.0/24 dev eth2 table 2
    """)
    wait_until(lambda: "state UP" in host.shell("ip link show eth2"), "a card")


def test_cards_of_one_subnet_are_only_paired(lab: Lab, trigger: bool) -> None:
    *hosts, reader = plug_hosts(lab, {1: 1000}, count=4)
    for host in (*hosts, reader):
        add_second_card(host)
    for host in hosts:
        host.start_node("--interface", "eth1,eth2")
    cluster = await_cluster(lab)
    cluster.put(0, data := noise(4 * MIB))

    for port in ("q0", "q1", reader.port(1) if trigger else "q3"):
        shell(f"ip link set {port} down")
    cluster.await_protected(3)
    got = run(*reader.enter, SLUICE, "get", "s", 0, "--consumer", 0, "--wait", 20, "-o", "-")
    expect(got.out == data, got.err)
