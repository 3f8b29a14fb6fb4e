"""What all faults share: the choice of victims, the record, and the rhythm."""

import time
from collections.abc import Callable, Sequence
from operator import itemgetter
from random import Random

from .cluster import LocalCluster, domains_of, is_settled, kill, wipe
from .liveness import is_whole
from .machine import MachineLog
from .record import Event

OUTAGE_SECONDS = (0, 0, 0.2, 1, 3)
REPAIR_SECONDS = 12  # Repair need never end, if no domain or no room is left for it.

# It is given victims, as many as the cluster covers, and leaves every node running.
Fault = Callable[[list[Event]], None]


def is_one_rack(nodes: list[Event]) -> bool:
    racks = {node["rack"] for node in nodes}
    return len(nodes) > 1 and len(racks) == 1 and all(racks)


def domains_by_rack(domains: list[list[Event]]) -> list[list[Event]]:
    """Joins those of the first one's rack."""
    rack = domains[0][0]["rack"]
    joined = [node for domain in domains for node in domain if node["rack"] == rack]
    return [joined, *(domain for domain in domains if domain[0]["rack"] != rack)]


class Nemesis:
    def __init__(self, cluster: LocalCluster, log: MachineLog, seed: int) -> None:
        self.cluster = cluster
        self.log = log
        self.random = Random(seed)

    def run(self, seconds: float, faults: Sequence[Fault], rests: Sequence[float]) -> None:
        """Deals from a shuffled deck, so that even a short run meets most kinds of fault."""
        end = time.monotonic() + seconds
        deck: list[Fault] = []
        while time.monotonic() < end:
            deck = deck or self.random.sample(faults, len(faults))
            time.sleep(self.random.choice(rests))
            self.strike(deck.pop())
        self.cluster.await_health(is_settled)

    def strike(self, fault: Fault) -> None:
        nodes = self.victims(self.cluster.await_health(is_whole))
        self.cluster.check_for_crashes()
        self.announce(fault.__name__, nodes)
        fault(nodes)

    def victims(self, status: Event, beyond: int = 0) -> list[Event]:
        """As many whole domains as the status claims to cover, most often with the leader's.

        If it claims to cover a rack, they are mostly one.
        """
        domains = domains_of(status)
        self.random.shuffle(domains)
        if self.random.randrange(2):
            domains.sort(key=lambda domain: not any(node["leader"] for node in domain))
        if status["survives"] == "rack" and status["rack_protected"] and self.random.randrange(4):
            rack, *others = domains_by_rack(domains)
            domains = [rack, *others[:beyond]]
        else:
            domains = domains[: status["losses_covered"] + beyond]
        return [node for domain in domains for node in domain]

    def lose_more_once_protected(self) -> None:
        """Takes `protected` at its word, the moment that it is claimed."""
        if status := self.cluster.await_status(itemgetter("protected"), REPAIR_SECONDS):
            self.lose_more(self.victims(status))

    def lose_more(self, nodes: list[Event]) -> None:
        self.announce("lose_more", nodes)
        kill(nodes)
        wipe(nodes)

    def announce(self, name: str, nodes: list[Event]) -> None:
        name += " (rack)" if is_one_rack(nodes) else ""
        name += " (leader)" if any(node["leader"] for node in nodes) else ""
        self.log.write("fault", name=name, nodes=[node["id"] for node in nodes])

    def hesitate(self) -> None:
        time.sleep(0.01 * 2 ** self.random.uniform(0, 6))

    def restart(self, accept_loss: bool = False) -> None:
        time.sleep(self.random.choice(OUTAGE_SECONDS))
        (self.cluster.up_accepting_loss if accept_loss else self.cluster.up)()
