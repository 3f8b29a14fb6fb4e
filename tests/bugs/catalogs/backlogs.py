"""A backlog whose catalogs have left the ledger."""

import re
from collections.abc import Iterable
from functools import cached_property, partial
from itertools import count
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import numpy as np
from numpy.typing import NDArray

import sluice
from lab import PATIENCE, Lab, error_of, expect, wait_until

METRICS_PORT = 9100
RANKS = 8
STEPS = 24


class Backlog:
    """Of the stream "s". Attributes stand in for most ranks, whose puts would take long."""

    def __init__(
        self, lab: Lab, nodes: int, *options: object, cells: int = 1 << 16, lists: bool = False
    ) -> None:
        self.cluster = lab.nodes(nodes, "--metrics-port", METRICS_PORT, *options)
        self._cells = cells
        self._lists = lists

    @cached_property
    def writers(self) -> list[sluice.Writer]:
        client = self.cluster.connect()
        return [client.writer("s", rank) for rank in range(RANKS)]

    def values(self, step: int) -> NDArray[np.float64]:
        return np.random.default_rng(step).random(self._cells)

    def put(self, steps: Iterable[int] = range(STEPS), wait: float = PATIENCE) -> None:
        arrays = [sluice.Array("a", "float64", (self._cells,))]
        shares = np.arange(self._cells).reshape(RANKS, -1, order="F" if self._lists else "C")
        starts: list[sluice.IndexList | int] = [
            sluice.IndexList(own) if self._lists else int(own[0]) for own in shares
        ]
        for step in steps:
            declared = sluice.Declaration(
                arrays, consumers={"g": 1}, participants=RANKS, attrs={"history": _history(step)}
            )
            values = self.values(step)
            for writer, own, start in zip(self.writers, shares, starts, strict=True):
                writer.put(step, {"a": values[own]}, declared, start=(start,), timeout=wait)

    def put_until_refused(self, first: int) -> int:
        """Returns how many steps were taken."""
        return next(n for n in count() if error_of(partial(self.put, [first + n], wait=3)))

    def pile_up(self) -> None:
        self.cluster.start_all()
        self.put()
        self.await_away()

    def away(self) -> int:
        address = self.cluster.address(self.cluster.running()[0])
        page = build_opener(ProxyHandler({})).open(f"http://{address}:{METRICS_PORT}/metrics")
        found = re.search(r'sluice_catalogs{.*state="away".*} (\d+)', page.read().decode())
        return int(found[1]) if found else 0

    def await_away(self) -> None:
        wait_until(lambda: self.away() >= STEPS // 2, "catalogs to leave")

    def on_disk(self, node: int) -> list[Path]:
        return sorted(self.cluster.state_folder(node).glob("**/catalog-*"))

    def in_memory(self, node: int) -> list[Path]:
        return sorted(self.cluster.memory_folder(node).glob("**/catalog-*"))

    def expect_whole(self, steps: Iterable[int] = range(STEPS), group: str = "g") -> None:
        """Reads and releases them."""
        reader = self.cluster.connect().reader("s", group)
        for number in steps:
            step = reader.open(number)
            expect(step.attrs["history"] == _history(number), f"step {number} has other attributes")
            expect(np.array_equal(step["a"][:], self.values(number)), f"step {number} differs")
            step.release()


def _history(step: int) -> str:
    return f"{step:8}" * 10_000
