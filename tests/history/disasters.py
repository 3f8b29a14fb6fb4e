"""Faults past the promises. They may lose data, but never silently, and no more than they must."""

import time
from collections.abc import Callable, Sequence
from operator import itemgetter

from .changes import Changes
from .cluster import domains_of, frozen, has_a_dead_node, is_settled, kill, reboot, remains_of, wipe
from .nemesis import REPAIR_SECONDS, Fault, Nemesis, is_one_rack
from .record import Event

# What a disaster may take beyond steps in memory: most of the voters' logs, more disks than are
# covered, or every record of the cluster.
LOSSES = ("voters", "disks", "everything")
HOARDING_SECONDS = 4
DECKS = ("losses", "upkeep", "changes", "reboots")

Disaster = Callable[[Event], None]


class Disasters:
    def __init__(self, nemesis: Nemesis, changes: Changes, between: Sequence[Fault]) -> None:
        self._nemesis = nemesis
        self._cluster = nemesis.cluster
        self._random = nemesis.random
        self._changes = changes
        self._between = between

    def losses(self) -> list[Disaster]:
        deck = [self.reboot_most_voters, self.reboot_too_many, self.reboot_all_twice]
        deck += [self.wipe_most_voters, self.wipe_too_many, self.reboot_all_and_lose_disks]
        deck += [self.discard_a_last_copy, self.wipe_all]
        self._random.shuffle(deck)
        return [*deck, self.reboot_all]

    def reboots(self) -> list[Disaster]:
        """No more disks are lost than are covered."""
        deck: list[Disaster] = [self.reboot_all, self.reboot_all_twice, self.reboot_most_voters]
        deck += [self.reboot_too_many, self.reboot_all_and_lose_disks]
        return self._random.sample(deck, len(deck))

    def upkeep(self) -> list[Disaster]:
        """Fragments on flash move, and every host reboots the moment that it is called safe."""
        deck: list[Disaster] = [self.drain_then_reboot_all, self.reboot_all_while_draining]
        deck += [self.pause_then_reboot_all, self.repair_then_reboot_all]
        deck += [self.rebuild_then_reboot_all]
        return self._random.sample(deck, len(deck))

    def changes(self) -> list[Disaster]:
        """Most voters or all hosts reboot while a node joins or leaves."""
        deck: list[Disaster] = [self.reboot_while_joining, self.join_then_reboot_all]
        deck += [self.reboot_most_voters_while_draining, self.remove_then_reboot_all]
        return self._random.sample(deck, len(deck))

    def run(self, shuffled: Callable[[], list[Disaster]], seconds: float) -> None:
        """With other faults between them, which must not make the cluster forget the loss."""
        end = time.monotonic() + seconds
        deck: list[Disaster] = []
        time.sleep(2)
        while time.monotonic() < end:
            deck = deck or shuffled()
            disaster = deck.pop()
            if self._random.randrange(4):
                self._cluster.await_status(has_evicted_steps, HOARDING_SECONDS)
            status = self._cluster.await_health(is_settled)
            self._nemesis.announce(disaster.__name__, [])
            disaster(status)
            time.sleep(self._random.choice((0, 0.5, 2, 2)))
            if self._random.randrange(2):
                self._nemesis.strike(self._random.choice(self._between))

    def reboot_all(self, status: Event) -> None:
        self._strike(status, rebooted=status["nodes"], wiped=[])

    def reboot_all_and_lose_disks(self, status: Event) -> None:
        self._strike(status, rebooted=status["nodes"], wiped=self._nemesis.victims(status))

    def reboot_all_twice(self, status: Event) -> None:
        """The second time, what the first lost must not have been forgotten."""
        self.reboot_all(status)
        self.reboot_all(self._cluster.await_health())

    def reboot_most_voters(self, status: Event) -> None:
        self._strike(status, rebooted=self._most_voters(status), wiped=[])

    def reboot_too_many(self, status: Event) -> None:
        self._strike(status, rebooted=self._nemesis.victims(status, beyond=1), wiped=[])

    def wipe_most_voters(self, status: Event) -> None:
        nodes = self._most_voters(status)
        self._strike(status, rebooted=nodes, wiped=nodes)

    def wipe_too_many(self, status: Event) -> None:
        nodes = self._nemesis.victims(status, beyond=1)
        self._strike(status, rebooted=nodes, wiped=nodes)

    def wipe_all(self, status: Event) -> None:
        self._strike(status, rebooted=status["nodes"], wiped=status["nodes"])

    def drain_then_reboot_all(self, status: Event) -> None:
        leaver = self._random.choice(status["nodes"])
        status = self._changes.make_room_to_leave(leaver)
        others = [node for node in status["nodes"] if node["id"] != leaver["id"]]
        self._nemesis.log.write("leaving", node=leaver["id"])
        self._cluster.dismiss("drain", leaver["id"])
        self._nemesis.log.write("left", node=leaver["id"], remains=remains_of(leaver))
        self.reboot_all_and_lose_disks(status | {"nodes": others})

    def reboot_all_while_draining(self, status: Event) -> None:
        leaver = self._random.choice(status["nodes"])
        with self._changes.draining(leaver) as now:
            self._nemesis.log.write("disaster", loses=["voters"])
            reboot(now["nodes"], leaving=leaver["id"])
            self._nemesis.restart()
        self._nemesis.log.write("recovered")

    def reboot_most_voters_while_draining(self, status: Event) -> None:
        """A drain may move votes at any moment, so all but one of the nodes reboot."""
        leaver = self._random.choice(status["nodes"])
        with self._changes.draining(leaver) as now:
            rebooted = self._random.sample(now["nodes"], len(now["nodes"]) - 1)
            self._nemesis.log.write("disaster", loses=["voters"])
            reboot(rebooted, leaving=leaver["id"])
            self._nemesis.restart()
        self._nemesis.log.write("recovered")

    def reboot_while_joining(self, status: Event) -> None:
        """The new node is spared, and may have the furthest state."""
        log = self._nemesis.log
        log.write("joining")
        members = {node["id"] for node in status["nodes"]}
        with self._cluster.adding(members):
            self._nemesis.hesitate()
            log.write("disaster", loses=["voters"])
            reboot(status["nodes"])
        self._nemesis.restart()
        (new,) = {node["id"] for node in self._cluster.await_health()["nodes"]} - members
        log.write("joined", node=new)
        log.write("recovered")

    def join_then_reboot_all(self, _status: Event) -> None:
        self._changes.join()
        self.reboot_all_and_lose_disks(self._cluster.await_health())

    def remove_then_reboot_all(self, status: Event) -> None:
        leaver = self._random.choice(status["nodes"])
        status = self._changes.make_room_to_leave(leaver)
        log = self._nemesis.log
        log.write("leaving", node=leaver["id"])
        kill([leaver])
        wipe([leaver])
        self._cluster.await_health(has_a_dead_node)
        self._cluster.dismiss("remove", leaver["id"])
        log.write("left", node=leaver["id"], remains=[])
        others = [node for node in status["nodes"] if node["id"] != leaver["id"]]
        self.reboot_all(status | {"nodes": others})

    def pause_then_reboot_all(self, status: Event) -> None:
        """The others repair around the nodes, which then take their fragments back."""
        with frozen(self._nemesis.victims(status)):
            self._cluster.await_health(has_a_dead_node)
            self._nemesis.hesitate()
        self.reboot_all_and_lose_disks(self._cluster.await_health())

    def repair_then_reboot_all(self, status: Event) -> None:
        """The destroyed nodes stay down until then."""
        destroyed = self._nemesis.victims(status)
        kill(destroyed)
        wipe(destroyed)
        repaired = self._cluster.await_status(itemgetter("protected"), REPAIR_SECONDS)
        if repaired is None:
            self._nemesis.restart()
            return
        living = [node for node in repaired["nodes"] if node["up"]]
        self.reboot_all_and_lose_disks(repaired | {"nodes": living})

    def rebuild_then_reboot_all(self, status: Event) -> None:
        emptied = self._nemesis.victims(status)
        kill(emptied)
        wipe(emptied)
        self._nemesis.restart()
        self.reboot_all_and_lose_disks(self._cluster.await_health())

    def discard_a_last_copy(self, status: Event) -> None:
        """After `remove --discard`, readers are told of the loss, and do not wait for ever."""
        leaver, *lost = nodes = self._nemesis.victims(status, beyond=1)
        if 2 * voters_among(nodes) >= voters_among(status["nodes"]):
            return  # Without a quorum nothing is removed.
        log = self._nemesis.log
        log.write("disaster", loses=["disks"])
        log.write("leaving", node=leaver["id"])
        kill(nodes)
        wipe(lost)
        self._cluster.dismiss("remove", leaver["id"], "--discard")
        log.write("left", node=leaver["id"], remains=[])
        wipe([leaver])
        self._nemesis.restart()
        self._changes.join()
        self._cluster.await_health()
        log.write("recovered")

    def _most_voters(self, status: Event) -> list[Event]:
        voters = [node for node in status["nodes"] if node["voter"]]
        most = min(len(voters), len(status["nodes"]) - 1)
        return self._random.sample(voters, self._random.randint(len(voters) // 2 + 1, most))

    def _strike(self, status: Event, rebooted: list[Event], wiped: list[Event]) -> None:
        happens = {
            "voters": 2 * voters_among(rebooted) > voters_among(status["nodes"]),
            "disks": not is_covered(status, wiped),
            "everything": len(wiped) == len(status["nodes"]),
        }
        loses = [loss for loss in LOSSES if happens[loss]]
        self._nemesis.log.write("disaster", loses=loses, nodes=[node["id"] for node in rebooted])
        reboot(rebooted)
        wipe(wiped)
        for node in wiped if happens["everything"] else []:
            (self._cluster.folder / f"node-{node['id']}/node.json").unlink()
        self._nemesis.restart(accept_loss=happens["disks"])
        self._cluster.await_health()
        self._nemesis.log.write("recovered")


def is_covered(status: Event, nodes: list[Event]) -> bool:
    if status["rack_protected"] and status["survives"] == "rack" and is_one_rack(nodes):
        return True
    return bool(len(domains_of(status | {"nodes": nodes})) <= status["losses_covered"])


def has_evicted_steps(status: Event) -> bool:
    evicted = [
        each for each in status["buffers"] if each["flash_bytes"] and not each["memory_bytes"]
    ]
    return len(evicted) > 2


def voters_among(nodes: list[Event]) -> int:
    return sum(node["voter"] for node in nodes)
