"""Hosts with a network namespace each, behind a router that can drop their packets.

The caller's own namespace is the router, so its own calls are never cut off. A client that should
be gets a host too.
"""

import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

ROUTER = "198.19.0.1"


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Network:
    def __init__(self) -> None:
        self._holders: dict[int, subprocess.Popen[bytes]] = {}
        shell(f"ip addr add {ROUTER}/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")

    @staticmethod
    def address(host: int) -> str:
        return f"198.19.{1 + host // 250}.{1 + host % 250}"

    def on(self, host: int) -> list[object]:
        """The words that run a command on that host, which is made if it is new."""
        if host not in self._holders:
            self._add(host)
        return ["nsenter", "--target", self._holders[host].pid, "--net"]

    def cut(self, pairs: Iterable[tuple[int, int]], rule: str = "drop") -> None:
        """Applies an nftables rule to what the first of each pair sends to the second."""
        listed = ", ".join({f"{self.address(a)} . {self.address(b)}" for a, b in pairs})
        self._nft(
            "add chain ip lab cuts { type filter hook forward priority 0; }",
            f"add rule ip lab cuts ip saddr . ip daddr {{ {listed} }} {rule}",
        )

    def split(self, some: Iterable[int], others: Iterable[int], rule: str = "drop") -> None:
        far = list(others)
        pairs = [(a, b) for a in some for b in far]
        self.cut([*pairs, *((b, a) for a, b in pairs)], rule)

    def heal(self) -> None:
        self._nft("delete table ip lab")

    def readdress(self, host: int, address: str) -> None:
        shell(f"""
            ip route del {self.address(host)}
            ip route add {address} dev v{host}
            nsenter --target {self._holders[host].pid} --net sh -ec '
                ip addr add {address}/32 dev eth0
                ip addr del {self.address(host)}/32 dev eth0'
        """)

    def throttle(self, host: int, rate: str) -> None:
        """Limits what the host receives, to a rate such as "8mbit"."""
        shell(f"tc qdisc replace dev v{host} root tbf rate {rate} burst 20k latency 1500ms")

    def cap(self, host: int, rate: str) -> None:
        """Limits the host's link both ways, behind a queue like a switch's."""
        cap, there = f"root tbf rate {rate} burst 80kb limit 2mb", " ".join(map(str, self.on(host)))
        shell(f"tc qdisc add dev v{host} {cap}; {there} tc qdisc add dev eth0 {cap}")

    def namespace(self, host: int) -> str:
        """The file by which a program enters that host."""
        self.on(host)
        return f"/proc/{self._holders[host].pid}/ns/net"

    @staticmethod
    def _nft(*lines: str) -> None:
        script = "\n".join(["add table ip lab", *lines, ""])
        subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)

    def _add(self, host: int) -> None:
        holder = self._holders[host] = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        here, there = Path("/proc/self/ns/net"), Path(f"/proc/{holder.pid}/ns/net")
        while there.readlink() == here.readlink():  # It fails once the holder has ended.
            time.sleep(0.01)
        shell(f"""
            ip link add v{host} mtu 9000 type veth peer name eth0 mtu 9000 netns {holder.pid}
            ip addr add {ROUTER}/32 dev v{host}
            ip link set v{host} up
            ip route add {self.address(host)} dev v{host}
            nsenter --target {holder.pid} --net sh -ec '
                ip link set lo up
                ip addr add {self.address(host)}/32 dev eth0
                ip link set eth0 up
                ip route add {ROUTER} dev eth0
                ip route add default via {ROUTER}'
        """)
