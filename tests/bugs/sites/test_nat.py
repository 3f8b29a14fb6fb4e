"""Nodes and clients that NAT or a firewall keeps apart."""

import subprocess

import sluice
from lab import MIB, SLUICE, Cluster, Lab, error_of, eventually, expect, noise, shell
from lab.site import Host, add_switch

PORTS = ["--control-port", 7000, "--data-port", 7001]


def hosts_behind_a_router(lab: Lab) -> tuple[Cluster, list[Host]]:
    """Host N has network N + 1 to itself."""
    shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
    hosts = [Host(lab, number) for number in range(3)]
    for network, host in enumerate(hosts, 1):
        add_switch(network)
        host.plug(network)
        host.shell(f"ip route add default via 10.{network}.0.250")
    return lab.use(Cluster(lab.folder / "shared")), hosts


def rule(hook: str, words: str) -> str:
    kind = "nat" if "nat " in words or "masquerade" in words else "filter"
    chain = f"ip site {kind}_{hook}"
    return (
        f"nft 'add table ip site; add chain {chain} {{ type {kind} hook {hook} priority 0; }};"
        f"add rule {chain} {words}'"
    )


def says(host: Host, words: str) -> bool:
    return eventually(lambda: words in host.log.read_text())


def test_nodes_serve_from_behind_nat(lab: Lab) -> None:
    cluster, hosts = hosts_behind_a_router(lab)
    shell(rule("forward", "ct original ip daddr 10.0.0.0/13 drop"))
    shell(rule("postrouting", "masquerade"))
    for network, host in enumerate(hosts, 1):
        outside = f"10.99.0.{network}"
        shell(f"ip addr add {outside}/32 dev lo")
        for hook in ("prerouting", "output"):
            shell(rule(hook, f"ip daddr {outside} dnat to {host.address(network)}"))
        host.start_node("--advertise", outside, *PORTS)
    cluster.sluice("wait", "--dir", cluster.folder).must()
    assert cluster.await_protected(3)["nodes"][0]["address"] == "10.99.0.1:7000"
    cluster.put(0, data := noise(MIB))
    expect(cluster.gives(0, data), "the step cannot be read")


def test_a_node_that_cannot_be_called_back_says_so(lab: Lab) -> None:
    cluster, hosts = hosts_behind_a_router(lab)
    shell(rule("forward", "ip daddr 10.1.0.1 tcp flags == syn drop"))
    for host in hosts:
        host.start_node(*PORTS)
    cause = "cannot call it back at 10.1.0.1:7000"
    expect(says(hosts[0], cause), "the node does not know why nothing happens")
    cluster.await_status(lambda now: any(cause in words for words in now["network_troubles"]))
    said = lab.folder / "wait.log"
    with said.open("w") as log:
        lab.spawn(SLUICE, "wait", "--dir", cluster.folder, "--wait", "1h", stderr=log)
    expect(eventually(lambda: cause in said.read_text()), "`sluice wait` keeps the cause to itself")
    shell("nft delete table ip site")
    cluster.await_status(lambda now: now["protected"] and not now["network_troubles"])


def test_a_blocked_data_port_is_named(lab: Lab) -> None:
    cluster, hosts = hosts_behind_a_router(lab)
    shell(rule("forward", "tcp dport 7001 drop"))
    for host in hosts:
        host.start_node(*PORTS)
    expect(says(hosts[2], "its data port, 10.3.0.3:7001"), "the node does not say why")
    shell("nft delete table ip site")
    cluster.await_status(lambda now: now["protected"] and not now["network_troubles"])

    shell(rule("output", "tcp dport 7001 reject with tcp reset"))
    told = eventually(lambda: "check firewalls" in cluster.try_put(0, noise(MIB), wait=2).err)
    expect(told, "the client blames the nodes")


def test_nodes_that_reach_nobody_say_so(lab: Lab) -> None:
    cluster, hosts = hosts_behind_a_router(lab)
    shell(rule("forward", "drop"))
    shell(rule("output", "tcp dport 7000 drop"))
    for host in hosts:
        host.start_node(*PORTS)
    expect(says(hosts[1], "yet to reach any node"), "the node does not say why")
    told = eventually(lambda: "check firewalls" in cluster.sluice("status", "--wait", 4).err)
    expect(told, "the client blames one node")
    told = eventually(lambda: "check firewalls" in str(error_of(lambda: sluice.connect(timeout=4))))
    expect(told, "a program that chooses a short timeout is not told why")


def test_a_blocked_command_says_why_and_goes_on_trying(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    for node in range(3):
        cluster.pause(node)
    words = ("close", "s", "--cluster", cluster.file, "--wait", 3600)
    command = lab.spawn(SLUICE, *words, stderr=subprocess.PIPE)
    assert command.stderr is not None
    said = command.stderr.readline()
    expect(b"still trying" in said and b"check firewalls" in said, said)
    for node in range(3):
        cluster.resume(node)
    assert command.wait() == 0
