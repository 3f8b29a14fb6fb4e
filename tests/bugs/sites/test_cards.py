"""Hosts with several network cards."""

import numpy as np
import pytest

from lab import MIB, Cluster, Lab, declaration, expect, noise, shell, wait_until
from lab.site import Host, add_switch


def plug_hosts(lab: Lab, speeds: dict[int, int]) -> list[Host]:
    hosts = [Host(lab, number) for number in range(3)]
    for network, mbit in speeds.items():
        add_switch(network)
        for host in hosts:
            host.plug(network, mbit)
    return hosts


def start_nodes(lab: Lab, hosts: list[Host], *options: object) -> Cluster:
    for host in hosts:
        host.start_node(*options)
    cluster = lab.use(Cluster(lab.folder / "shared"))
    cluster.sluice("wait", "--dir", cluster.folder).must()
    cluster.await_protected(len(hosts))
    return cluster


def received(hosts: list[Host], network: int) -> int:
    return sum(host.received(network) for host in hosts)


def test_default_takes_slow_network(lab: Lab) -> None:
    hosts = plug_hosts(lab, {1: 1000, 2: 100_000})
    cluster = start_nodes(lab, hosts)
    first = cluster.status()["nodes"][0]
    assert first["address"].startswith("10.1.0.1:")
    assert first["cards"] == ["10.2.0.1", "10.1.0.1"]
    with cluster.connect() as client:
        assert client.status().nodes[0].cards == first["cards"]
    shell("tc qdisc add dev sw1 root tbf rate 20mbit burst 128kb limit 16mb")
    cluster.put(0, data := noise(16 * MIB))
    expect(received(hosts, 2) > received(hosts, 1), "the data took the slow network")
    shell("tc qdisc del dev sw1 root; ip addr flush dev sw2")
    expect(cluster.gives(0, data), "a client that lacks the fast network is shut out")


def test_bridges_and_tunnels_are_not_believed(lab: Lab) -> None:
    hosts = plug_hosts(lab, {1: 1000, 2: 2500, 3: 10_000, 4: 10_000})
    for host in hosts:
        host.shell(
            "cd /sys/class/net; mkdir eth3/bridge; touch eth3/bridge/bridge_id eth4/tun_flags"
        )
    cards = start_nodes(lab, hosts).await_protected(len(hosts))["nodes"][0]["cards"]
    expect(cards == ["10.2.0.1", "10.1.0.1"], cards)


@pytest.mark.parametrize(
    ("fail", "mend"),
    [
        ("ip link set p1h0 down", "ip link set p1h0 up"),
        (
            "for h in 0 1 2; do ip link set p1h$h nomaster; done",
            "for h in 0 1 2; do ip link set p1h$h master sw1; done",
        ),
    ],
    ids=["a card dies", "a switch drops everything"],
)
def test_a_put_outlasts_a_card(lab: Lab, fail: str, mend: str) -> None:
    size = 16 * MIB
    hosts = plug_hosts(lab, {1: 1000, 2: 1000})
    cluster = start_nodes(lab, hosts, "--interface", "eth1,10.2.0.0/24")
    for switch in ("sw1", "sw2"):
        shell(f"tc qdisc add dev {switch} root tbf rate 100mbit burst 128kb limit 16mb")
    data = noise(size)
    with cluster.connect() as client, client.writer("s") as writer:
        put = writer.start_put(0, {"a": np.frombuffer(data, np.uint8)}, declaration(size))
        wait_until(lambda: min(received(hosts, 1), received(hosts, 2)) > MIB, "both cards carry")
        shell(fail)
        put.wait()
        wait_until(lambda: "does not answer at 10.1.0.1" in hosts[1].log.read_text(), "a warning")
        cluster.await_protected(len(hosts))
        got = cluster.sluice("get", "s", 0, "--group=g", "--array=a", "--consumer=0", "-o", "-")
        expect(got.out == data, "a new client cannot read the step")

        shell(mend)
        wait_until(lambda: "answers at 10.1.0.1 again" in hosts[1].log.read_text(), "the news")
        steps = iter(range(1000))
        later, reader = client.writer("later"), client.reader("later", "g")

        def carries_data() -> bool:
            before, step = hosts[0].received(1), next(steps)
            later.put(step, {"a": np.frombuffer(data, np.uint8, 2 * MIB)}, declaration(2 * MIB))
            reader.release(step)
            return hosts[0].received(1) - before > MIB / 4

        wait_until(carries_data, "the card is used again")
