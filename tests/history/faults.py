"""A cluster on this machine, and the faults it must survive: as many losses as it covers."""

import os
import select
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from operator import itemgetter
from pathlib import Path
from random import Random

from .liveness import is_healthy
from .machine import MachineLog, fetch_status
from .record import Event, domain_of

OUTAGE_SECONDS = (0, 0, 0.2, 1, 3)
STUTTERS = 6
REPAIR_SECONDS = 12  # Repair need never end, if no domain or no room is left for it.


class ClusterError(Exception):
    """The cluster did not start or did not recover, or a node died by itself."""


class LocalCluster:
    def __init__(self, sluice: Path, folder: Path, patience: float) -> None:
        self.folder = folder
        self.file = folder / "cluster.json"
        self._sluice = sluice
        self._patience = patience

    def up(self, *options: str) -> None:
        self._run("up", *options)

    def down(self) -> None:
        self._run("down")

    def await_health(self) -> Event:
        if status := self.await_status(is_healthy, self._patience):
            return status
        status = fetch_status(self._sluice, self.file)
        raise ClusterError(f"not protected again within {self._patience} s: {status}")

    def await_status(self, wanted: Callable[[Event], bool], seconds: float) -> Event | None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if (status := fetch_status(self._sluice, self.file)) and wanted(status):
                return status
            time.sleep(0.05)
        return None

    def check_for_crashes(self) -> None:
        for path in self.folder.glob("node-*/crash.log"):
            if last_words := path.read_text():
                raise ClusterError(f"{path}: {last_words}")

    def _run(self, verb: str, *options: str) -> None:
        command = [str(self._sluice), verb, "--dir", str(self.folder), *options]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            raise ClusterError(f"sluice {verb} failed: {result.stderr}")


def kill(nodes: list[Event]) -> None:
    """Returns when the processes are gone."""
    handles = [os.pidfd_open(node["pid"]) for node in nodes]
    for handle in handles:
        signal.pidfd_send_signal(handle, signal.SIGKILL)
    for handle in handles:
        select.select([handle], [], [])
        os.close(handle)


def freeze(nodes: list[Event], seconds: float) -> None:
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def wipe(nodes: list[Event]) -> None:
    for folder in folders_of(nodes):
        with suppress(FileNotFoundError):
            shutil.rmtree(folder)


def folders_of(nodes: list[Event]) -> list[str]:
    return [folder for node in nodes for folder in node["data_dirs"]]


def domains_of(status: Event) -> list[list[Event]]:
    """The nodes that answer, by failure domain."""
    domains: dict[object, list[Event]] = defaultdict(list)
    for node in status["nodes"]:
        if node["up"]:
            domains[domain_of(node, status)].append(node)
    return list(domains.values())


class Faults:
    def __init__(self, cluster: LocalCluster, log: MachineLog, seed: int) -> None:
        self._cluster = cluster
        self._log = log
        self._random = Random(seed)

    def run(self, seconds: float) -> None:
        """Deals from a shuffled deck, so that even a short run meets most kinds of fault."""
        end = time.monotonic() + seconds
        deck: list[Callable[[list[Event]], None]] = []
        while time.monotonic() < end:
            if not deck:
                deck = [self.crash, self.pause, self.stutter, self.lose_disk, self.older_disk]
                deck += [self.lose_in_turn, self.kill_all, self.kill_all_and_lose_disk]
                self._random.shuffle(deck)
            time.sleep(self._random.choice((0, 0.3, 1, 1, 2, 6)))
            nodes = self._victims(self._cluster.await_health())
            self._cluster.check_for_crashes()
            fault = deck.pop()
            self._announce(fault.__name__, nodes)
            fault(nodes)

    def crash(self, nodes: list[Event]) -> None:
        kill(nodes)
        self._restart()

    def pause(self, nodes: list[Event]) -> None:
        freeze(nodes, self._random.choice(OUTAGE_SECONDS) + 0.1)

    def stutter(self, nodes: list[Event]) -> None:
        """Puts go around the nodes, which then wake to lent pages that have been overwritten."""
        for _ in range(STUTTERS):
            freeze(nodes, self._random.uniform(0.2, 0.6))
            time.sleep(0.4)

    def lose_disk(self, nodes: list[Event]) -> None:
        kill(nodes)
        wipe(nodes)
        self._restart()

    def lose_in_turn(self, nodes: list[Event]) -> None:
        """Takes `protected` at its word: loses more the moment it is claimed without the first."""
        kill(nodes)
        wipe(nodes)
        if status := self._cluster.await_status(itemgetter("protected"), REPAIR_SECONDS):
            more = self._victims(status)
            self._announce("lose_more", more)
            kill(more)
            wipe(more)
        self._restart()

    def older_disk(self, nodes: list[Event]) -> None:
        backups = {
            folder: self._cluster.folder / f"backup-{index}"
            for index, folder in enumerate(folders_of(nodes))
        }
        kill(nodes)
        for folder, backup in backups.items():
            shutil.copytree(folder, backup)
        self._cluster.up()
        time.sleep(self._random.uniform(0.2, 2))
        ids = {node["id"] for node in nodes}
        kill([node for node in self._cluster.await_health()["nodes"] if node["id"] in ids])
        wipe(nodes)
        for folder, backup in backups.items():
            shutil.move(backup, folder)
        self._restart()

    def kill_all(self, _nodes: list[Event]) -> None:
        kill(self._cluster.await_health()["nodes"])
        self._restart()

    def kill_all_and_lose_disk(self, nodes: list[Event]) -> None:
        kill(self._cluster.await_health()["nodes"])
        wipe(nodes)
        self._restart()

    def _victims(self, status: Event) -> list[Event]:
        """As many whole domains as the status claims to cover, most often with the leader's."""
        domains = domains_of(status)
        self._random.shuffle(domains)
        if self._random.randrange(2):
            domains.sort(key=lambda domain: not any(node["leader"] for node in domain))
        return [node for domain in domains[: status["losses_covered"]] for node in domain]

    def _announce(self, name: str, nodes: list[Event]) -> None:
        name += " (leader)" if any(node["leader"] for node in nodes) else ""
        self._log.write("fault", name=name, nodes=[node["id"] for node in nodes])

    def _restart(self) -> None:
        time.sleep(self._random.choice(OUTAGE_SECONDS))
        self._cluster.up()
