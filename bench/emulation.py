"""A site on one machine: hosts that are network namespaces with capped links, and their ranks."""

import ctypes
import json
import multiprocessing
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

RUN = Path("/run/site")
CLUSTER = RUN / "cluster/cluster.json"
now = time.monotonic


def isolate() -> None:
    """Starts the program again in namespaces of its own, so that nothing outlasts it."""
    if os.getpid() != 1:
        alone = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        os.execvp(alone[0], [*alone, sys.executable, "-B", *sys.argv])


def shell(script: str) -> str:
    return subprocess.check_output(["sh", "-ec", script], text=True)


def wait_for(what: str, condition: Callable[[], Any]) -> None:
    deadline = now() + 60
    while not condition():
        if now() > deadline:
            sys.exit(f"gave up waiting for {what}")
        time.sleep(0.05)


def move_to(host: str) -> None:
    """Gives this process the host's network, name and /dev/shm."""
    network, mounts, names, bind = 0x40000000, 0x20000, 0x4000000, 0x1000
    libc = ctypes.CDLL(None, use_errno=True)
    if (
        libc.setns(os.open(f"/run/netns/{host}", os.O_RDONLY), network)
        or libc.unshare(mounts | names)
        or libc.mount(bytes(RUN / host), b"/dev/shm", None, bind, None)
    ):
        raise OSError(ctypes.get_errno(), host)
    socket.sethostname(host)
    os.environ["SLUICE_RUN"] = "benchmark"


@dataclass
class Links:
    mtu: int
    queue: str = "latency 30ms"  # In the words of tc-tbf.
    beyond_host: bool = False  # What a host sends queues at the switch.
    offload: bool = True  # Cards cut large segments into packets, so cores need not.
    uplink_mbit: int | None = None  # The nodes share a rack, whose uplink carries so much.


class Hosts:
    """The hosts, and the nodes on them. Rates are in Mbit/s."""

    def __init__(
        self, program: Path, nodes: list[int], others: dict[str, int], links: Links, memory: str
    ) -> None:
        self.program = program.resolve()
        rates = {f"node{node}": rate for node, rate in enumerate(nodes)}
        peers = [
            f"{address}:6100" for address in self._connect(rates | others, links)[: len(nodes)]
        ]
        subprocess.check_output([self.program, "init", "--dir", CLUSTER.parent, *peers])
        self.nodes = [self.start(node, memory) for node in range(len(nodes))]
        wait_for("the nodes", self.protected)

    @staticmethod
    def _connect(rates: dict[str, int], links: Links) -> list[str]:
        mtu = f"mtu {links.mtu}"
        shell(f"""mount -t tmpfs none /run; mount -t tmpfs none /dev/shm; mkdir {RUN}
            ip link set lo up; ip link add hub address 02:77:00:00:00:fe {mtu} up type bridge
            ip address add 198.18.0.254/24 dev hub""")
        if links.uplink_mbit:
            cap = f"root tbf rate {links.uplink_mbit}mbit burst 192kb {links.queue}"
            shell(f"""ip link add rack {mtu} up type bridge
                ip link add rise {mtu} master rack up type veth peer fall {mtu}
                ip link set fall master hub up
                tc qdisc add dev rise {cap}; tc qdisc add dev fall {cap}""")
        places = [(f"198.18.0.{i + 1}", f"02:77:00:00:00:{i + 1:02x}") for i in range(len(rates))]
        neighbours = "".join(f"neigh add {ip} lladdr {mac} dev wire\n" for ip, mac in places)
        (RUN / "arp").write_text(neighbours)
        for (host, rate), (ip, mac) in zip(rates.items(), places, strict=True):
            cap = f"root tbf rate {rate}mbit burst 192kb {links.queue}"
            switch = "rack" if links.uplink_mbit and host.startswith("node") else "hub"
            shell(f"""mkdir {RUN}/{host}; ip netns add {host}
                ip link add {host} {mtu} master {switch} up type veth \\
                    peer wire address {mac} {mtu} netns {host}
                ip -n {host} address add {ip}/24 dev wire
                ip -n {host} link set wire up; ip -n {host} link set lo up
                ip -n {host} -batch {RUN}/arp; tc qdisc add dev {host} {cap}""")
            if not links.offload:
                shell(f"ip -n {host} link set wire gso_max_segs 1")
            if links.beyond_host:
                shell(f"""ip link set {host} nomaster; ip link add {host}b {mtu} up type bridge
                    ip link add {host}p {mtu} master {switch} up type veth peer {host}q {mtu}
                    ip link set {host}q master {host}b up; ip link set {host} master {host}b
                    tc qdisc add dev {host}q {cap}""")
            else:
                shell(f"tc -n {host} qdisc add dev wire {cap}")
        return [ip for ip, _ in places]

    def start(self, node: int, memory: str) -> subprocess.Popen[bytes]:
        words = f"node --cluster {CLUSTER} --id {node} --state-dir {RUN}/state{node}".split()
        return subprocess.Popen(
            [self.program, *words, "--memory", memory, "--threads", "2"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=partial(move_to, f"node{node}"),
        )

    def status(self) -> dict[str, Any]:
        words = [str(self.program), "status", "--json", "--cluster", str(CLUSTER)]
        return dict(json.loads(subprocess.run(words, capture_output=True).stdout or "{}"))

    def protected(self) -> bool:
        return bool(self.status().get("protected"))


class Ranks:
    def __init__(self, work: Callable[[int, Connection], None], count: int) -> None:
        forks = multiprocessing.get_context("fork")
        self.pipes = []
        for rank in range(count):
            ours, theirs = forks.Pipe()
            forks.Process(target=work, args=(rank, theirs), daemon=True).start()
            theirs.close()
            self.pipes.append(ours)

    def tell(self, message: object) -> None:
        for pipe in self.pipes:
            pipe.send(message)

    def hear(self) -> list[Any]:
        try:
            return [p.recv() if p.poll(60) else sys.exit("a rank is stuck") for p in self.pipes]
        except (EOFError, OSError):
            sys.exit("a rank failed")

    def ask(self, message: object) -> list[Any]:
        self.tell(message)
        return self.hear()
