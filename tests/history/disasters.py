"""Faults past the promises. They may lose data, but never silently, and no more than they must."""

import time
from collections.abc import Sequence

from .cluster import is_settled, kill, wipe
from .nemesis import Fault, Nemesis

# What a disaster may take beyond steps in memory: most of the voters' logs, more disks than are
# covered, or every record of the cluster.
LOSSES = ("voters", "disks", "everything")


class Disasters:
    def __init__(self, nemesis: Nemesis, between: Sequence[Fault]) -> None:
        self._nemesis = nemesis
        self._cluster = nemesis.cluster
        self._random = nemesis.random
        self._between = between

    def run(self, seconds: float) -> None:
        """With other faults between them, which must not make the cluster forget the loss."""
        end = time.monotonic() + seconds
        time.sleep(1)
        while time.monotonic() < end:
            self.lose_most_voters()
            time.sleep(self._random.choice((0, 0.5, 2, 2)))
            if self._random.randrange(2):
                self._nemesis.strike(self._random.choice(self._between))

    def lose_most_voters(self) -> None:
        """Some node always keeps running, or there would be no copy to salvage."""
        nodes = self._cluster.await_health(is_settled)["nodes"]
        voters = [node for node in nodes if node["voter"]]
        count = self._random.randint(len(voters) // 2 + 1, min(len(voters), len(nodes) - 1))
        victims = self._random.sample(voters, count)
        self._nemesis.announce("lose_most_voters", victims)
        self._nemesis.log.write("disaster", loses=["voters", "disks"])
        kill(victims)
        wipe(victims)
        self._nemesis.restart()
        self._cluster.await_health()
        self._nemesis.log.write("recovered")
