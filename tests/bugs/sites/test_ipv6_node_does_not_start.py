"""A node on an IPv6 network does not start with `--metrics-port`, and says that the port is in use.

Trigger: `--interface` names an IPv6 card, or `init` lists IPv6 addresses, and metrics are on.
Cause: src/node/metrics.cpp, `ServeMetrics`, hands "[address]:port" to a web server that refuses it
(a guess: it is built without IPv6), and reports every failure as a port in use. Elsewhere, with
other causes, each seen once: a node exits with "Cannot assign requested address" if one of its IPv6
cards has had no link since it got its address, which the manual allows (it needs `IPV6_FREEBIND`).
And if `init` lists a card's IPv6 address, `--interface CARD` listens only on its IPv4 one
(`HostsNamedBy` in src/launch/card_choice.cpp), so the nodes run and nobody can reach them.
"""

from lab import Lab, eventually, expect, open_bug, run, shell
from lab.site import init, plug_hosts, start_listed


@open_bug("ipv6_node_does_not_start")
def test_ipv6_node_does_not_start(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000})
    shell("ip addr add fd00::250/64 dev sw1 nodad")
    for host in hosts:
        host.shell(f"ip addr add fd00::{host.number + 1}/64 dev eth1 nodad")
    addresses = [f"[fd00::{host.number + 1}]" if trigger else host.address(1) for host in hosts]
    cluster = init(lab, addresses)
    nodes = [start_listed(host, "--metrics-port", 9100) for host in hosts]
    assert eventually(lambda: nodes[0].poll() is not None or cluster.try_status(1))
    expect(nodes[0].poll() is None, hosts[0].log.read_text())
    page = run("curl", "-sg", "--noproxy", "*", f"http://{addresses[0]}:9100/metrics", quiet=True)
    expect("sluice_leader" in page.text, page)
