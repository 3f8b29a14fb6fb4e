"""What provably happened before what, on machines whose clocks have nothing in common."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from math import inf
from typing import NamedTuple


class Moment(NamedTuple):
    """A reading of one machine's monotonic clock."""

    machine: int
    seconds: float


class Order:
    """Orders moments by their clock on one machine, and between two by the beacons heard."""

    def __init__(self, beacons: Iterable[tuple[Moment, Moment]]) -> None:
        self._sent: dict[tuple[int, int], list[float]] = defaultdict(list)
        self._heard: dict[tuple[int, int], list[float]] = defaultdict(list)
        for sent, heard in sorted(beacons, key=lambda beacon: beacon[1]):
            link = sent.machine, heard.machine
            overtaken = self._sent[link] and sent.seconds <= self._sent[link][-1]
            if not overtaken:
                self._sent[link].append(sent.seconds)
                self._heard[link].append(heard.seconds)

    def latest(self, moment: Moment, machine: int) -> float:
        """The most that `machine`'s clock can have shown at `moment`."""
        if moment.machine == machine:
            return moment.seconds
        link = moment.machine, machine
        index = bisect_left(self._sent[link], moment.seconds)
        return self._heard[link][index] if index < len(self._heard[link]) else inf

    def earliest(self, moment: Moment, machine: int) -> float:
        """The least that `machine`'s clock can have shown at `moment`."""
        if moment.machine == machine:
            return moment.seconds
        link = machine, moment.machine
        index = bisect_right(self._heard[link], moment.seconds)
        return self._sent[link][index - 1] if index else -inf

    def before(self, first: Moment, second: Moment) -> bool:
        """Whether the record proves that `first` came before `second`."""
        return self.latest(first, second.machine) < second.seconds
