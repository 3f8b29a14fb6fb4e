"""A node on an IPv6 network does not start with `--metrics-port`, and says that the port is in use.

Trigger: `--interface` names an IPv6 card, or `init` lists IPv6 addresses, and metrics are on.
"""

import ctypes

from lab import Lab, eventually, expect, open_bug, run, shell
from lab.site import Host, init, plug_hosts, start_listed

WITH_IPV6 = 8  # For mg_check_feature.


def hosts_and_addresses(lab: Lab, *, ipv6: bool) -> tuple[list[Host], list[str]]:
    hosts = plug_hosts(lab, {1: 1000})
    shell("ip addr add fd00::250/64 dev sw1 nodad")
    for host in hosts:
        host.shell(f"ip addr add fd00::{host.number + 1}/64 dev eth1 nodad")
    addresses = [f"[fd00::{host.number + 1}]" if ipv6 else host.address(1) for host in hosts]
    return hosts, addresses


def expect_metrics_at(address: str) -> None:
    page = run("curl", "-sg", "--noproxy", "*", f"http://{address}:9100/metrics", quiet=True)
    expect("sluice_leader" in page.text, page)


def test_ipv6_node_does_not_start(lab: Lab, trigger: bool) -> None:
    hosts, addresses = hosts_and_addresses(lab, ipv6=trigger)
    cluster = init(lab, addresses)
    nodes = [start_listed(host, "--metrics-port", 9100) for host in hosts]
    assert eventually(lambda: nodes[0].poll() is not None or cluster.try_status(1))
    if trigger and not ctypes.CDLL("libcivetweb.so.1").mg_check_feature(WITH_IPV6):
        expect("without IPv6" in hosts[0].log.read_text(), hosts[0].log.read_text())
        for host, node in zip(hosts, nodes, strict=True):  # As the message says.
            node.wait()
            nodes[host.number] = start_listed(host, "--metrics-port", 9100, "--interface", "eth1")
        expect(cluster.reaches(lambda now: now["protected"]), "they do not listen as listed")
        addresses[0] = hosts[0].address(1)
    expect(nodes[0].poll() is None, hosts[0].log.read_text())
    expect_metrics_at(addresses[0])


@open_bug("metrics_need_ipv4")
def test_metrics_need_ipv4(lab: Lab, trigger: bool) -> None:
    hosts, addresses = hosts_and_addresses(lab, ipv6=trigger)
    cluster = init(lab, addresses)
    nodes = [start_listed(host, "--metrics-port", 9100) for host in hosts]
    assert eventually(lambda: nodes[0].poll() is not None or cluster.try_status(1))
    expect(nodes[0].poll() is None, hosts[0].log.read_text())
    expect_metrics_at(addresses[0])
