"""A cluster on this machine whose nodes and clients can be cut off from each other."""

import os
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import product

from .cluster import LocalCluster, flags_of, reboot, wipe
from .nemesis import Fault, Nemesis
from .network import Network
from .record import Event

CONTROL_PORT = 7000
DATA_PORT = 7001
CLIENTS = (200, 201, 202)  # The numbers of their hosts. A node's host has the node's id.
CUT_SECONDS = (0.4, 2, 2, 7)  # The longest outlasts a declaration of death.
OFF_SECONDS = (2, 7, 15)
SLOW_LINK = "300mbit"
RESET = "meta l4proto tcp reject with tcp reset"
SKIPPED = 77
INSIDE = "SLUICE_HISTORY_HAS_OWN_NETWORK"

Link = tuple[int, int]  # from one host to another


def enter_own_network() -> None:
    """Starts the program again in namespaces of its own, which nothing that it starts outlives."""
    if INSIDE in os.environ:
        subprocess.run(
            ["sh", "-ec", "ip link set lo up; mount -t tmpfs tmpfs /dev/shm"], check=True
        )
        return
    apart = ["unshare", "--mount", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
    apart += ["--map-root-user"] if os.geteuid() else []
    if subprocess.run([*apart, "true"], check=False).returncode:
        sys.exit(SKIPPED)
    os.execvpe(apart[0], [*apart, sys.executable, *sys.orig_argv[1:]], os.environ | {INSIDE: "1"})


class RoutedCluster(LocalCluster):
    """Each node has a network namespace. The status is asked for from the router between them."""

    def found(self, options: dict[str, str | None]) -> None:
        self.network = Network()
        self.nodes = list(range(int(options.pop("nodes") or 0)))
        self._hosts = (options.pop("hosts") or ",".join(f"h{n}" for n in self.nodes)).split(",")
        self.racks = [rack for rack in (options.pop("racks") or "").split(",") if rack]
        stripes = flags_of({name: options.pop(name) for name in ("parity", "survive")})
        self._options = flags_of(options)
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        founders = (f"{self.network.address(node)}:{CONTROL_PORT}" for node in self.nodes)
        self._run("init", f"--dir={self.folder}", *stripes, *founders)
        self.up()

    def start(self) -> None:
        """Does not wait for the nodes."""
        for node in self.nodes:
            if node not in self._processes or self._processes[node].poll() is not None:
                self._start(node)

    def up(self) -> None:
        self.start()
        self._run("wait", f"--cluster={self.file}", f"--wait={self._patience}")

    def down(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()

    def client_hosts(self) -> list[list[str]]:
        return [self._on(host) for host in CLIENTS]

    def slow_down_a_client_host(self) -> None:
        """The first. Gets are combined only while they queue."""
        self.network.cap(CLIENTS[0], SLOW_LINK)

    def _on(self, host: int) -> list[str]:
        return [str(word) for word in self.network.on(host)]

    def _start(self, node: int) -> None:
        command = [*self._on(node), str(self.sluice), "node", "--log-to-file", f"--id={node}"]
        command += [f"--cluster={self.file}", f"--state-dir={self.folder}/node-{node}"]
        command += [f"--interface={self.network.address(node)}", f"--data-port={DATA_PORT}"]
        host = node % len(self._hosts)
        command += [f"--host={self._hosts[host]}", *self._options]
        command += [f"--rack={self.racks[host % len(self.racks)]}"] if self.racks else []
        self._processes[node] = subprocess.Popen(command, start_new_session=True)


def between(some: Iterable[int], others: Iterable[int]) -> list[Link]:
    links = list(product(some, others))
    return [*links, *((b, a) for a, b in links)]


class Partitions:
    def __init__(self, nemesis: Nemesis, cluster: RoutedCluster) -> None:
        self._nemesis = nemesis
        self._random = nemesis.random
        self._cluster = cluster

    def deck(self) -> list[Fault]:
        deck: list[Fault] = [self.isolate, self.cut_from_some, self.cut_from_clients]
        deck += [self.cut_with_a_client, self.cut_one_way, self.cut_in_half, self.cut_at_random]
        deck += [self.power_off] * 3 if self._cluster.racks else []
        return [*deck, self.close_a_port, self.lose_packets, self.flap, self.cut_then_lose]

    def isolate(self, nodes: list[Event]) -> None:
        ids, rest = self._sides(nodes)
        self._part(between(ids, [*rest, *CLIENTS]))

    def cut_from_some(self, nodes: list[Event]) -> None:
        ids, rest = self._sides(nodes)
        self._part(between(ids, self._random.sample(rest, self._random.randint(1, len(rest)))))

    def cut_from_clients(self, nodes: list[Event]) -> None:
        self._part(between(self._sides(nodes)[0], CLIENTS))

    def cut_with_a_client(self, nodes: list[Event]) -> None:
        """Its ranks reach only the minority, which must not answer them by what it last knew."""
        ids, rest = self._sides(nodes)
        self._part(between([*ids, self._random.choice(CLIENTS)], rest))

    def cut_one_way(self, nodes: list[Event]) -> None:
        ids, rest = self._sides(nodes)
        senders, receivers = self._random.sample([ids, [*rest, *CLIENTS]], 2)
        self._hold(product(senders, receivers), "drop")

    def cut_in_half(self, _nodes: list[Event]) -> None:
        self._part(between(self._cluster.nodes[::2], self._cluster.nodes[1::2]))

    def cut_at_random(self, _nodes: list[Event]) -> None:
        links = list(product([*self._cluster.nodes, *CLIENTS], self._cluster.nodes))
        self._part(self._random.sample(links, len(links) // 4))

    def close_a_port(self, nodes: list[Event]) -> None:
        ids, rest = self._sides(nodes)
        port = self._random.choice((CONTROL_PORT, DATA_PORT))
        self._hold(product([*rest, *CLIENTS], ids), f"tcp dport {port} drop")

    def lose_packets(self, nodes: list[Event]) -> None:
        ids, rest = self._sides(nodes)
        self._hold(between(ids, [*rest, *CLIENTS]), "numgen random mod 4 == 0 drop")

    def flap(self, nodes: list[Event]) -> None:
        for _ in range(4):
            with self._cut(between(*self._sides(nodes)), "drop"):
                time.sleep(self._random.uniform(0.2, 1.2))
            time.sleep(self._random.uniform(0, 0.4))

    def cut_then_lose(self, nodes: list[Event]) -> None:
        """More nodes are wiped the moment that the status says protected without these."""
        ids, rest = self._sides(nodes)
        with self._cut(between(ids, [*rest, *CLIENTS]), "drop"):
            time.sleep(1)
            self._nemesis.lose_more_once_protected()
        self._nemesis.restart()

    def power_off(self, nodes: list[Event]) -> None:
        """They fall silent, and return without their memory, or without their disks too."""
        ids, rest = self._sides(nodes)
        with self._cut(between(ids, [*rest, *CLIENTS]), "drop"):
            reboot(nodes)
            if self._random.randrange(2):
                wipe(nodes)
            time.sleep(self._random.choice(OFF_SECONDS))
        self._cluster.up()

    def _sides(self, nodes: list[Event]) -> tuple[list[int], list[int]]:
        ids = [node["id"] for node in nodes]
        return ids, [node for node in self._cluster.nodes if node not in ids]

    def _part(self, links: Iterable[Link]) -> None:
        self._hold(links, self._random.choice(("drop", "drop", RESET)))

    def _hold(self, links: Iterable[Link], rule: str) -> None:
        with self._cut(links, rule):
            time.sleep(self._random.choice(CUT_SECONDS))

    @contextmanager
    def _cut(self, links: Iterable[Link], rule: str) -> Iterator[None]:
        since_ns = time.monotonic_ns()
        cut = set(links)
        self._cluster.network.cut(cut, rule)
        try:
            yield
        finally:
            self._cluster.network.heal()
            self._nemesis.log.write("healed", since_ns=since_ns, hosts=self._cut_off(cut))

    def _cut_off(self, cut: set[Link]) -> list[int]:
        """The places in CLIENTS of the hosts that keep their links to no majority of the nodes."""
        nodes = self._cluster.nodes
        kept = (sum(cut.isdisjoint(between([host], [node])) for node in nodes) for host in CLIENTS)
        return [place for place, count in enumerate(kept) if 2 * count <= len(nodes)]
