"""The faults that may cost time, but no data: outages of any size, and losses that are covered."""

import shutil
import time

from .cluster import (
    delete_flash,
    delete_memory_folders,
    folders_of,
    freeze,
    frozen,
    kill,
    limp,
    reboot,
    rot_flash,
    wipe,
)
from .nemesis import OUTAGE_SECONDS, REPAIR_SECONDS, Fault, Nemesis
from .record import Event

STUTTERS = 6
LIMP_SECONDS = 4
CALM_SECONDS = 9  # A lease and the checker's slack fit in it.


def calm(_nodes: list[Event]) -> None:
    """The checks of timing apply only while the cluster is healthy."""
    time.sleep(CALM_SECONDS)


class Losses:
    def __init__(self, nemesis: Nemesis) -> None:
        self._nemesis = nemesis
        self._cluster = nemesis.cluster
        self._random = nemesis.random

    def deck(self) -> list[Fault]:
        deck: list[Fault] = [self.crash, self.pause, self.stutter, self.lose_disk, self.older_disk]
        return [*deck, self.lose_in_turn, self.kill_all, self.kill_all_and_lose_disk]

    def crash(self, nodes: list[Event]) -> None:
        kill(nodes)
        self._nemesis.restart()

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
        self._nemesis.restart()

    def lose_in_turn(self, nodes: list[Event]) -> None:
        kill(nodes)
        wipe(nodes)
        self._nemesis.lose_more_once_protected()
        self._nemesis.restart()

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
        self._nemesis.restart()

    def kill_all(self, _nodes: list[Event]) -> None:
        kill(self._cluster.await_health()["nodes"])
        self._nemesis.restart()

    def kill_all_and_lose_disk(self, nodes: list[Event]) -> None:
        kill(self._cluster.await_health()["nodes"])
        wipe(nodes)
        self._nemesis.restart()


class Ailments:
    """Nodes that are sick, or whose flash is, and more of them unreachable than is covered."""

    def __init__(self, nemesis: Nemesis) -> None:
        self._nemesis = nemesis
        self._cluster = nemesis.cluster
        self._random = nemesis.random

    def deck(self) -> list[Fault]:
        deck: list[Fault] = [self.limp, self.limp_and_lose, self.reboot, self.bad_flash]
        return [*deck, self.log_out, self.pause_too_many, self.crash_too_many]

    def limp(self, nodes: list[Event]) -> None:
        limp(nodes, LIMP_SECONDS, self._random.choice((0.01, 0.05, 0.15)))

    def limp_and_lose(self, nodes: list[Event]) -> None:
        """Stripes that were routed around a sick node must be as well protected as others."""
        self.limp(nodes)
        self._nemesis.lose_more_once_protected()
        self._nemesis.restart()

    def reboot(self, nodes: list[Event]) -> None:
        reboot(nodes)
        self._nemesis.restart()

    def log_out(self, nodes: list[Event]) -> None:
        """The memory folders go while the nodes run, as systemd's RemoveIPC has it."""
        delete_memory_folders(nodes)
        time.sleep(self._random.choice(OUTAGE_SECONDS) + 1)
        kill(nodes)
        self._nemesis.restart()

    def bad_flash(self, nodes: list[Event]) -> None:
        """Once a node has met the damage, `protected` must wait until all of it is repaired."""
        errors = {node["id"]: node["flash_errors"] for node in nodes}

        def noticed(status: Event) -> bool:
            now = {node["id"]: node["flash_errors"] for node in status["nodes"]}
            return all(now[node] > before for node, before in errors.items())

        with frozen(nodes):
            damaged = self._random.choice((rot_flash, delete_flash))(folders_of(nodes))
        if damaged and self._cluster.await_status(noticed, REPAIR_SECONDS):
            self._nemesis.lose_more_once_protected()
        else:
            kill(nodes)  # A new process reads all of its flash.
        self._nemesis.restart()

    def pause_too_many(self, _nodes: list[Event]) -> None:
        """Some for long enough to be declared dead, which still proves no loss."""
        freeze(self._too_many(), self._random.choice((1, 3, 7)))

    def crash_too_many(self, _nodes: list[Event]) -> None:
        kill(self._too_many())
        time.sleep(self._random.choice((1, 3, 7)))
        self._cluster.up()

    def _too_many(self) -> list[Event]:
        nodes = self._nemesis.victims(self._cluster.await_health(), beyond=1)
        self._nemesis.announce("past the parity", nodes)
        return nodes
