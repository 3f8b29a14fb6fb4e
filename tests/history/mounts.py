"""Nodes whose folders are on devices that are mounted late, or unmounted under them."""

import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from .cluster import delete_memory_folders, kill, run_sluice, spill_files
from .disasters import Disaster
from .nemesis import OUTAGE_SECONDS, Fault, Nemesis
from .partitions import RoutedCluster
from .record import Event

WAITING_SECONDS = 2


class MountedCluster(RoutedCluster):
    """Each node's --state-dir, which has its flash too, is a mount point."""

    def found(self, options: dict[str, str | None]) -> None:
        self.unmounted: dict[int, set[Path]] = {}  # With what lay beneath the mount point.
        super().found(options)

    def device(self, node: int) -> Path:
        return self.folder / f"device-{node}"

    def mount_point(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def mount(self, node: int) -> list[str]:
        """Returns the files that have been made beneath the mount point since the unmount."""
        made = set(self.mount_point(node).rglob("*")) - self.unmounted.pop(node, set())
        subprocess.run(["mount", "--bind", self.device(node), self.mount_point(node)], check=True)
        return sorted(map(str, made))

    def unmount(self, node: int) -> None:
        subprocess.run(["umount", "--lazy", self.mount_point(node)], check=True)
        self.unmounted[node] = set(self.mount_point(node).rglob("*"))

    def down(self) -> None:
        super().down()
        for node in set(self.nodes) - set(self.unmounted):
            self.unmount(node)

    def ledger_copies(self) -> set[tuple[str, int, int]]:
        """The copies of the ledger on every device, with their sizes and times."""
        copies = self.folder.glob("device-*/ledger/ledger.copy*")
        return {(str(path), path.stat().st_size, path.stat().st_mtime_ns) for path in copies}

    def spill_files(self) -> set[str]:
        return set(map(str, spill_files(str(self.device(node)) for node in self.nodes)))

    def _start(self, node: int) -> None:
        if not self.device(node).exists():
            self.device(node).mkdir(mode=0o700)
            self.mount_point(node).mkdir(mode=0o700)
            self.mount(node)
        super()._start(node)


def ids_of(nodes: Iterable[Event]) -> list[int]:
    return sorted(node["id"] for node in nodes)


class Mounts:
    def __init__(self, nemesis: Nemesis, cluster: MountedCluster) -> None:
        self._nemesis = nemesis
        self._random = nemesis.random
        self._cluster = cluster

    def deck(self) -> list[Fault]:
        return [self.unmount, self.unmount_too_many, self.restart_unmounted, self.mount_late]

    def disasters(self) -> list[Disaster]:
        deck: list[Disaster] = [self.boot_before_a_mount, self.boot_before_all_mounts]
        deck.append(self.accept_loss_of_mounts)
        return [*self._random.sample(deck, len(deck)), self.boot_before_too_many_mounts]

    def unmount(self, nodes: list[Event]) -> None:
        self._unmount(nodes)
        time.sleep(self._random.choice(OUTAGE_SECONDS) + 0.5)
        self._mount_all()

    def unmount_too_many(self, _nodes: list[Event]) -> None:
        self.unmount(self._too_many(self._cluster.await_health()))

    def restart_unmounted(self, _nodes: list[Event]) -> None:
        """They keep their memory, so the ledger is whole."""
        nodes = self._too_many(self._cluster.await_health())
        kill(nodes)
        self._start_unmounted(nodes)

    def mount_late(self, nodes: list[Event]) -> None:
        kill(nodes)
        delete_memory_folders(nodes)
        self._start_unmounted(nodes)

    def boot_before_a_mount(self, status: Event) -> None:
        """The parity covers it, so the cluster goes on without."""
        self._cut_power(status, self._nemesis.victims(status), loses=["voters"])
        self._cluster.start()
        self._cluster.await_health(has_quorum)
        time.sleep(self._random.choice(OUTAGE_SECONDS))
        self._recover()

    def boot_before_too_many_mounts(self, status: Event) -> None:
        self._boot_and_wait(status, self._too_many(status), loses=["voters"])
        self._recover()

    def boot_before_all_mounts(self, status: Event) -> None:
        self._boot_and_wait(status, status["nodes"], loses=["voters"])
        self._recover()

    def accept_loss_of_mounts(self, status: Event) -> None:
        """The folders that were given up then return."""
        late = self._nemesis.victims(status, beyond=1)
        self._boot_and_wait(status, late, loses=["voters", "disks"])
        self._cluster.accept_loss()
        time.sleep(self._random.choice(OUTAGE_SECONDS))
        self._recover(given_up=True)
        self._nemesis.log.write("accepted_loss", given_up=status["founding"])

    def _too_many(self, status: Event) -> list[Event]:
        return self._nemesis.victims(status, beyond=self._random.randint(1, 2))

    def _unmount(self, nodes: list[Event]) -> None:
        for node in nodes:
            self._cluster.unmount(node["id"])

    def _start_unmounted(self, nodes: list[Event]) -> None:
        self._unmount(nodes)
        self._cluster.start()
        time.sleep(self._random.choice(OUTAGE_SECONDS) + 1)
        self._mount_all()

    def _mount_all(self, given_up: bool = False) -> None:
        """Returns once the nodes run from their folders. They may start again for that."""
        cluster = self._cluster
        for node in self._random.sample(sorted(cluster.unmounted), len(cluster.unmounted)):
            beneath = cluster.mount(node)
            self._nemesis.log.write("mounted", node=node, beneath=beneath, given_up=given_up)
            self._nemesis.hesitate()
        cluster.await_health()

    def _cut_power(self, status: Event, late: list[Event], loses: list[str]) -> None:
        self._nemesis.log.write("disaster", loses=loses, nodes=ids_of(status["nodes"]))
        kill(status["nodes"])
        delete_memory_folders(status["nodes"])
        self._unmount(late)

    def _boot_and_wait(self, status: Event, late: list[Event], loses: list[str]) -> None:
        cluster = self._cluster
        self._cut_power(status, late, loses)
        since_ns = time.monotonic_ns()
        copies, spills = cluster.ledger_copies(), cluster.spill_files()
        cluster.start()

        def names_the_folders(now: Event) -> bool:
            named = str(cluster.mount_point(ids_of(late)[0])) in now["awaiting"]
            return bool(now["quorum"]) or (named and now["missing_nodes"] == ids_of(late))

        cluster.await_health(names_the_folders)
        run_sluice(cluster.sluice, "recover", f"--cluster={cluster.file}")  # It only reports.
        time.sleep(WAITING_SECONDS)
        changed = {path for path, *_ in copies ^ cluster.ledger_copies()}
        changed |= spills ^ cluster.spill_files()
        self._nemesis.log.write("waited", since_ns=since_ns, changed=sorted(changed))

    def _recover(self, given_up: bool = False) -> None:
        self._mount_all(given_up)
        self._nemesis.log.write("recovered")


def has_quorum(status: Event) -> bool:
    return bool(status["quorum"])
