"""A cluster on this machine, and the faults it must survive: one loss at a time."""

import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

from .liveness import is_healthy
from .machine import MachineLog, fetch_status
from .record import Event

OUTAGE_SECONDS = (0, 0, 0.2, 1, 3)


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
        deadline = time.monotonic() + self._patience
        while not ((status := fetch_status(self._sluice, self.file)) and is_healthy(status)):
            if time.monotonic() > deadline:
                raise ClusterError(f"not protected again within {self._patience} s: {status}")
            time.sleep(0.05)
        return status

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


def wipe(node: Event) -> None:
    for folder in node["data_dirs"]:
        with suppress(FileNotFoundError):
            shutil.rmtree(folder)


class Faults:
    def __init__(self, cluster: LocalCluster, log: MachineLog, seed: int) -> None:
        self._cluster = cluster
        self._log = log
        self._random = Random(seed)

    def run(self, seconds: float) -> None:
        """Deals from a shuffled deck, so that even a short run meets most kinds of fault."""
        end = time.monotonic() + seconds
        deck: list[Callable[[Event], None]] = []
        while time.monotonic() < end:
            if not deck:
                deck = [self.crash, self.pause, self.lose_disk, self.older_disk, self.kill_all]
                self._random.shuffle(deck)
            time.sleep(self._random.choice((0, 0.3, 1, 1, 2, 6)))
            nodes = self._cluster.await_health()["nodes"]
            self._cluster.check_for_crashes()
            leaders = [node for node in nodes if node["leader"]]
            node = self._random.choice(self._random.choice((nodes, leaders or nodes)))
            fault = deck.pop()
            name = fault.__name__ + (" (leader)" if node["leader"] else "")
            self._log.write("fault", name=name, node=node["id"])
            fault(node)

    def crash(self, node: Event) -> None:
        kill([node])
        self._restart()

    def pause(self, node: Event) -> None:
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            time.sleep(self._random.choice(OUTAGE_SECONDS) + 0.1)
        finally:
            os.kill(node["pid"], signal.SIGCONT)

    def lose_disk(self, node: Event) -> None:
        kill([node])
        wipe(node)
        self._restart()

    def older_disk(self, node: Event) -> None:
        backups = {
            folder: self._cluster.folder / f"backup-{index}"
            for index, folder in enumerate(node["data_dirs"])
        }
        kill([node])
        for folder, backup in backups.items():
            shutil.copytree(folder, backup)
        self._cluster.up()
        time.sleep(self._random.uniform(0.2, 2))
        nodes = self._cluster.await_health()["nodes"]
        kill([each for each in nodes if each["id"] == node["id"]])
        wipe(node)
        for folder, backup in backups.items():
            shutil.move(backup, folder)
        self._restart()

    def kill_all(self, _node: Event) -> None:
        kill(self._cluster.await_health()["nodes"])
        self._restart()

    def _restart(self) -> None:
        time.sleep(self._random.choice(OUTAGE_SECONDS))
        self._cluster.up()
