"""The faults that a cluster must survive: as many losses as it covers, and changes of its nodes."""

import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from operator import itemgetter
from random import Random

from .cluster import (
    LocalCluster,
    domains_of,
    folders_of,
    freeze,
    has_a_dead_node,
    is_settled,
    kill,
    remains_of,
    wipe,
)
from .machine import MachineLog
from .record import Event

KINDS = ("losses", "membership", "calm")
OUTAGE_SECONDS = (0, 0, 0.2, 1, 3)
REST_SECONDS = (0, 0.3, 1, 1, 2, 6)
STUTTERS = 6
REPAIR_SECONDS = 12  # Repair need never end, if no domain or no room is left for it.
CALM_SECONDS = 9  # A lease and the checker's slack fit in it.
MOST_EXTRA_NODES = 2

Fault = Callable[[list[Event]], None]


class Faults:
    """Each fault is given victims, as many as the cluster covers."""

    def __init__(self, cluster: LocalCluster, log: MachineLog, seed: int) -> None:
        self._cluster = cluster
        self._log = log
        self._random = Random(seed)
        self._most_nodes = len(cluster.await_health()["nodes"]) + MOST_EXTRA_NODES

    def run(self, seconds: float, kinds: Sequence[str]) -> None:
        """Deals from a shuffled deck, so that even a short run meets most kinds of fault."""
        end = time.monotonic() + seconds
        rests = REST_SECONDS if "losses" in kinds else REST_SECONDS[:-1]  # A change takes longer.
        deck: list[Fault] = []
        while time.monotonic() < end:
            if not deck:
                deck = [fault for kind in kinds for fault in self._deck(kind)]
                self._random.shuffle(deck)
            time.sleep(self._random.choice(rests))
            self._strike(deck.pop())
        self._cluster.await_health(is_settled)

    def run_salvages(self, seconds: float) -> None:
        """With other faults between them, which must not make the cluster forget the loss."""
        end = time.monotonic() + seconds
        # No join without a drain, which lists it: the cluster file must name a node that survives.
        others = (self.crash, self.lose_disk, self.kill_all, self.drain_and_lose)
        time.sleep(1)
        while time.monotonic() < end:
            self.lose_most_voters()
            time.sleep(self._random.choice((0, 0.5, 2, 2)))
            if self._random.randrange(2):
                self._strike(self._random.choice(others))

    def _deck(self, kind: str) -> list[Fault]:
        if kind == "calm":
            return [self.calm]
        if kind == "membership":
            return [
                self.join_and_lose,
                self.drain_then_lose,
                self.drain_and_lose,
                self.drain_and_lose_it,
                self.drain_and_kill_all,
                self.replace,
            ]
        deck: list[Fault] = [self.crash, self.pause, self.stutter, self.lose_disk, self.older_disk]
        return [*deck, self.lose_in_turn, self.kill_all, self.kill_all_and_lose_disk]

    def _strike(self, fault: Fault) -> None:
        nodes = self._victims(self._cluster.await_health())
        self._cluster.check_for_crashes()
        self._announce(fault.__name__, nodes)
        fault(nodes)

    def calm(self, _nodes: list[Event]) -> None:
        """The checks of timing apply only while the cluster is healthy."""
        time.sleep(CALM_SECONDS)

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

    def lose_most_voters(self) -> None:
        """Some node always keeps running, or there would be no copy to salvage."""
        nodes = self._cluster.await_health(is_settled)["nodes"]
        voters = [node for node in nodes if node["voter"]]
        count = self._random.randint(len(voters) // 2 + 1, min(len(voters), len(nodes) - 1))
        victims = self._random.sample(voters, count)
        self._announce("lose_most_voters", victims)
        self._log.write("voters_lost")
        self.lose_disk(victims)
        self._cluster.await_health()
        self._log.write("salvaged")

    def join_and_lose(self, nodes: list[Event]) -> None:
        """The loss comes while the new node catches up, or is given a vote."""
        if len(self._cluster.await_health()["nodes"]) >= self._most_nodes:
            self.drain_and_lose(nodes)
            return
        with ThreadPoolExecutor() as pool:
            joining = pool.submit(self._join)
            self._hesitate()
            self._kill_and_maybe_wipe(nodes)
            joining.result()
        self._restart()

    def drain_then_lose(self, nodes: list[Event]) -> None:
        """Takes `drain` at its word: the whole cover is back the moment that it returns."""
        leaver = nodes[0]
        status = self._make_room_to_leave(leaver)
        others = [node for node in status["nodes"] if node["id"] != leaver["id"]]
        victims = self._victims(status | {"nodes": others})
        self._log.write("leaving", node=leaver["id"])
        self._cluster.dismiss("drain", leaver["id"])
        self._announce("lose_more", victims)
        kill(victims)
        wipe(victims)
        self._log.write("left", node=leaver["id"], remains=remains_of(leaver))
        self._restart()

    def drain_and_lose(self, nodes: list[Event]) -> None:
        """A drain is no loss, so it leaves the whole cover for one."""
        ids = {node["id"] for node in nodes}
        others = [node for node in self._cluster.await_health()["nodes"] if node["id"] not in ids]
        with self._draining(self._random.choice(others)):
            self._kill_and_maybe_wipe(nodes)
            self._restart()

    def drain_and_lose_it(self, nodes: list[Event]) -> None:
        with self._draining(nodes[0]):
            self._kill_and_maybe_wipe(nodes, leaving=nodes[0]["id"])
            self._restart()

    def drain_and_kill_all(self, nodes: list[Event]) -> None:
        with self._draining(nodes[0]) as status:
            kill(status["nodes"], leaving=nodes[0]["id"])
            self._restart()

    def replace(self, nodes: list[Event]) -> None:
        """Gives a destroyed node up."""
        self._make_room_to_leave(nodes[0])
        self._log.write("leaving", node=nodes[0]["id"])
        kill(nodes[:1])
        wipe(nodes[:1])
        self._cluster.await_health(has_a_dead_node)
        self._cluster.dismiss("remove", nodes[0]["id"])
        self._log.write("left", node=nodes[0]["id"], remains=[])
        self._join()
        self._restart()

    def _join(self) -> None:
        self._log.write("joining")
        self._log.write("joined", node=self._cluster.add())

    def _make_room_to_leave(self, node: Event) -> Event:
        """Adds nodes until the cover does not need this one."""
        while True:
            status = self._cluster.await_health()
            others = [each for each in status["nodes"] if each["id"] != node["id"]]
            if len(domains_of(status | {"nodes": others})) > 2 * status["losses_covered"]:
                return status
            self._join()

    @contextmanager
    def _draining(self, node: Event) -> Iterator[Event]:
        """The body runs at some moment of the drain, or just after it."""
        status = self._make_room_to_leave(node)
        self._log.write("leaving", node=node["id"])
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(self._cluster.dismiss, "drain", node["id"])
            self._hesitate()
            yield status
            drain.result()
        # If it was killed as it left, then starting it again may have made it join anew.
        for again in self._cluster.await_health()["nodes"]:
            if again["id"] == node["id"]:
                self._announce("drain_again", [node := again])
                self._cluster.dismiss("drain", node["id"])
        self._log.write("left", node=node["id"], remains=remains_of(node))

    def _hesitate(self) -> None:
        time.sleep(0.01 * 2 ** self._random.uniform(0, 6))

    def _kill_and_maybe_wipe(self, nodes: list[Event], leaving: int | None = None) -> None:
        kill(nodes, leaving)
        if self._random.randrange(2):
            wipe(nodes)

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
