"""Hosts on several switches. Each has its own name, network and /sys.

Network N is 10.N.0.0/24, and the test's own host is .250 in each.
"""

import subprocess
from pathlib import Path

from lab.cluster import Cluster
from lab.commands import SLUICE, run, shell
from lab.lab import Lab
from lab.waiting import wait_until


def add_switch(network: int) -> None:
    shell(f"""
        ip link add sw{network} address 02:00:00:00:00:{network:02x} up type bridge
        ip addr add 10.{network}.0.250/24 dev sw{network}
    """)


class Host:
    def __init__(self, lab: Lab, number: int) -> None:
        self.lab, self.number = lab, number
        self.log = lab.folder / f"h{number}.log"
        self._pid = lab.spawn("unshare", "--net", "--uts", "--mount", "sleep", "infinity").pid
        wait_until(lambda: Path(f"/proc/{self._pid}/comm").read_text() == "sleep\n", "a host")
        self.enter = ["nsenter", "--target", self._pid, "--net", "--uts", "--mount"]
        self.shell(f"hostname h{number}; ip link set lo up; mount -t tmpfs none /sys")

    def shell(self, script: str) -> str:
        return run(*self.enter, "sh", "-ec", script, quiet=True).must().text

    def address(self, network: int) -> str:
        return f"10.{network}.0.{self.number + 1}"

    def port(self, network: int) -> str:
        """The switch's end of its cable."""
        return f"p{network}h{self.number}"

    def plug(self, network: int, mbit: int = 10_000) -> None:
        """Gives it a card named ethN, which claims that speed."""
        card, port = f"eth{network}", self.port(network)
        shell(f"""
            ip link add {port} type veth peer name {card} netns {self._pid}
            ip link set {port} master sw{network} up
        """)
        self.shell(f"""
            ip addr add {self.address(network)}/24 dev {card}
            ip link set {card} up
            mkdir -p /sys/class/net/{card}
            echo {mbit} >/sys/class/net/{card}/speed
        """)
        wait_until(lambda: "state UP" in self.shell(f"ip link show {card}"), "a card")

    def received(self, network: int) -> int:
        return int(self.shell(f"grep eth{network}: /proc/net/dev").split(":")[1].split()[0])

    def start_node(self, *options: object) -> "subprocess.Popen[bytes]":
        """One of three founders that meet in the folder `shared`."""
        meeting = ["--dir", self.lab.folder / "shared", "--nodes", 3, "--id", self.number]
        with self.log.open("a") as log:
            words = [*self.enter, SLUICE, "node", *meeting, "--memory", "128MiB", *options]
            return self.lab.spawn(*words, stderr=log)


def plug_hosts(lab: Lab, speeds: dict[int, int], count: int = 3) -> list[Host]:
    hosts = [Host(lab, number) for number in range(count)]
    for network, mbit in speeds.items():
        add_switch(network)
        for host in hosts:
            host.plug(network, mbit)
    return hosts


def await_cluster(lab: Lab, nodes: int = 3) -> Cluster:
    cluster = lab.use(Cluster(lab.folder / "shared"))
    cluster.sluice("wait", "--dir", cluster.folder).must()
    cluster.await_protected(nodes)
    return cluster


def drop_large_packets(network: int, *hosts: Host) -> None:
    """As a switch does that has a smaller MTU than the cards. No sender hears of it."""
    for host in hosts:
        host.shell(f"""
            nft add table inet mtu
            nft 'add chain inet mtu in {{ type filter hook input priority 0; }}'
            nft add rule inet mtu in iifname eth{network} meta length gt 1400 drop
        """)
    shell(f"""
        nft add table inet mtu
        nft 'add chain inet mtu in {{ type filter hook input priority 0; }}'
        nft add rule inet mtu in iifname sw{network} meta length gt 1400 drop
    """)


def init(lab: Lab, addresses: list[str]) -> Cluster:
    run(SLUICE, "init", "--dir", "conf", *(f"{address}:7000" for address in addresses)).must()
    return lab.use(Cluster(lab.folder / "conf"))


def start_listed(host: Host, *options: object) -> "subprocess.Popen[bytes]":
    """A node of `init`'s cluster. Its folders are `state-N` and `/dev/shm/memory-N`."""
    number = host.number
    own = [
        "--state-dir",
        f"{host.lab.folder}/state-{number}",
        "--memory-dir",
        f"/dev/shm/memory-{number}",
    ]
    words = ["node", "--cluster", host.lab.folder / "conf", "--id", number, "--memory", "64MiB"]
    with host.log.open("a") as log:
        return host.lab.spawn(*host.enter, SLUICE, *words, *own, *options, stderr=log)


def start_on_host(lab: Lab, name: str, log: Path, *options: object) -> "subprocess.Popen[bytes]":
    """Runs `sluice node` with no --host, on a machine of that name."""
    renamed = ["unshare", "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "-"]
    with log.open("ab") as out:
        memory = [] if "--memory" in options else ["--memory", "64MiB"]
        words = [*renamed, SLUICE, "node", *memory, "--threads", 1, *options]
        return lab.spawn(*words, stderr=out, start_new_session=True)
