"""Links of hosts behind the router of a `Network`."""

from pathlib import Path

from history.network import Network
from lab.commands import run, shell
from lab.lab import Lab
from lab.nodes import CONTROL_PORT, Nodes

WORKERS_HOST = 9


def routed_cluster(lab: Lab) -> tuple[Nodes, Network]:
    network = Network()
    cluster = lab.nodes(3, network=network)
    cluster.start_all()
    return cluster, network


def gateways_of_workers(cluster: Nodes, network: Network) -> set[int]:
    """The nodes to whose control port the workers' host is connected."""
    listing = run(*network.on(WORKERS_HOST), "ss", "-Htn", "state", "established", quiet=True)
    peers = listing.must().out.decode().split()
    return {
        node for node in cluster.running() if f"{cluster.address(node)}:{CONTROL_PORT}" in peers
    }


def limit_link_to(host: int) -> None:
    """To 100 Mbit/s, behind a queue like a switch's."""
    shell(f"tc qdisc add dev v{host} root tbf rate 100mbit burst 80kb limit 2mb")


def _counters_of(host: int) -> list[int]:
    """Of the router's end of its link."""
    (line,) = (
        line for line in Path("/proc/net/dev").read_text().splitlines() if f"v{host}:" in line
    )
    return [*map(int, line.split(":")[1].split())]


def received_by(host: int) -> int:
    return _counters_of(host)[8]


def sent_by(host: int) -> int:
    return _counters_of(host)[0]
